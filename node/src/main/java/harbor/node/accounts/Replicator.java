package harbor.node.accounts;

import static java.util.stream.Collectors.toSet;

import harbor.node.Listener;
import harbor.node.Replica;
import harbor.node.accounts.Message.Fragment;
import harbor.node.accounts.Message.Have;
import harbor.node.accounts.Message.Unsubscribe;
import harbor.node.accounts.Message.Want;
import harbor.node.media.Keepers;
import harbor.room.event.Enrolment;
import harbor.room.identity.Role;
import harbor.room.identity.UserId;
import harbor.sync.lane.Arrival;
import harbor.sync.time.Timers;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * Anti-entropy for the {@link Records}, on the node's thread: see docs/own-state.md. Records flow
 * towards the home servers, and from there to the nodes that have subscribed for a user of theirs.
 * Choices also go to one of the {@link CopyHolders}, so that two servers have each.
 *
 * <p>It stores nothing. Each connection begins by comparing digests, so a restart, an old disk and
 * a split are all mended in the same way.
 */
public final class Replicator implements Listener {
  /** The marks of someone who has one device wait for so long, since nobody could read them. */
  private static final long DEFERRED_MILLIS = 300_000;

  private static final long AFTER_A_REFUSAL_MILLIS = 30_000;

  private final Replica replica;
  private final Records records;
  private final Executor node;
  private final Timers timers;
  private final Timers.Alarm deferredAlarm;
  private final Partners partners;
  private final RecordReader choices;
  private final RecordReader marks;
  private final boolean isServer;
  private final boolean isHome;
  private final Set<UserId> guests = new HashSet<>();
  private final Map<UserId, Boolean> hasSeveralDevices = new HashMap<>();
  private CopyHolders holders = CopyHolders.NONE;

  /**
   * @param node runs a task on the node's thread, with the timers set to the present
   */
  public Replicator(Replica replica, Records records, Executor node, Random random) {
    Role role = replica.device().enrolment().badge().role();
    this.replica = replica;
    this.records = records;
    this.node = task -> node.execute(() -> replica.readers().run(task));
    this.timers = replica.sideChannel().timers;
    this.deferredAlarm = timers.alarm(() -> replica.readers().run(this::offerDeferred));
    this.choices = new RecordReader(records, Part.CHOICES, timers);
    this.marks = new RecordReader(records, Part.MARKS, timers);
    this.isServer = Keepers.isServer(role);
    this.isHome = role == Role.HOME;
    this.partners = new Partners(replica, new Exchange(), random);
    if (!isServer) guests.add(replica.device().user());
    replica.listen(this);
  }

  /** The user has a client at this node, so her record is wanted here from now on. */
  public void noteGuest(UserId user) {
    if (!guests.add(user)) return;
    replica.expectGuest(user);
    subscribeTo(user);
    Partner holder = holders.of(user);
    if (!isHome && holder != null) offer(user, Part.CHOICES, holder);
  }

  /** A client's write is durable. */
  public void changed(UserId user, Part part, byte[] fragment) {
    spread(new Fragment(user, part, fragment), null);
  }

  /** The record has taken in one from a backup. */
  public void restored(UserId user) {
    for (Part part : Part.values()) {
      readerOf(part).noteChange(user);
      for (Partner each : partners.all()) if (isTold(user, part, each)) offer(user, part, each);
    }
  }

  @Override
  public void stored(List<Arrival> arrivals, long tookMillis) {
    for (Arrival each : arrivals)
      if (each.event() instanceof Enrolment enrolment) noteDeviceOf(enrolment.author());
  }

  /** What was deferred now has a reader. Nothing was, unless she was found to have one device. */
  private void noteDeviceOf(UserId user) {
    if (Boolean.FALSE.equals(hasSeveralDevices.remove(user))) node.execute(() -> hurry(user));
  }

  private void hurry(UserId user) {
    for (Partner each : partners.all()) {
      if (!isShared(user, each)) continue;
      if (each.marks.deferred.remove(user)) offer(user, Part.MARKS, each);
      if (!each.isServer()) for (Part part : Part.values()) ask(user, part, each);
    }
    if (isWanted(user)) subscribeTo(user);
  }

  private void spread(Fragment change, @Nullable Partner source) {
    UserId user = change.user();
    readerOf(change.part()).noteChange(user);
    for (Partner each : partners.all()) {
      if (each.equals(source) || !isTold(user, change.part(), each)) continue;
      if (change.part() == Part.CHOICES || areMarksAwaited(user, each)) {
        each.backlog(change.part()).addChange(change);
        each.wake();
      } else {
        each.marks.deferred.add(user);
        deferredAlarm.within(DEFERRED_MILLIS);
      }
    }
  }

  private void offerDeferred() {
    for (Partner each : partners.all()) {
      if (each.marks.toOffer.addAll(each.marks.deferred)) each.wake();
      each.marks.deferred.clear();
    }
  }

  private static void offer(UserId user, Part part, Partner to) {
    if (to.backlog(part).toOffer.add(user)) to.wake();
  }

  private static void ask(UserId user, Part part, Partner from) {
    if (from.backlog(part).toAsk.add(user)) from.wake();
  }

  private void subscribeTo(UserId user) {
    for (Partner each : partners.all()) subscribeTo(user, each);
  }

  private void subscribeTo(UserId user, Partner at) {
    if (isHome || !at.isServer() || !at.connection.isOpen()) return;
    if (at.ownSubscriptions.contains(user) || !isShared(user, at)) return;
    // Any gateway may hold the second copy of a guest's choices.
    if (isWorthASubscription(user, at) || guests.contains(user)) ask(user, Part.CHOICES, at);
  }

  /** One spreads among gateways that have no home server, so it must be worth that. */
  private boolean isWorthASubscription(UserId user, Partner at) {
    return !isServer || at.takesAll() || hasSeveralDevices(user);
  }

  /** Only servers and her own phones ever hold a user's record. */
  private boolean isShared(UserId user, Partner with) {
    return (isServer || user.equals(replica.device().user()))
        && (with.isServer() || user.equals(with.key.author()))
        && !replica.history().isBadgeRevoked(user)
        && !replica.history().isRevoked(with.key.device());
  }

  private boolean isTold(UserId user, Part part, Partner to) {
    boolean takesIt = to.subscriptions.contains(user) || to.takesAll();
    return (takesIt || (part == Part.CHOICES && holdsTheCopy(user, to))) && isShared(user, to);
  }

  private boolean holdsTheCopy(UserId user, Partner gateway) {
    return (isHome || guests.contains(user)) && gateway.equals(holders.of(user));
  }

  /** A phone may not know of her other devices, so it goes by the server's word. */
  private boolean areMarksAwaited(UserId user, Partner at) {
    return !at.isServer() || (isServer ? hasSeveralDevices(user) : at.subscriptions.contains(user));
  }

  private boolean isWanted(UserId user) {
    return guests.contains(user)
        || partners.all().stream()
            .anyMatch(each -> !each.isHome() && each.subscriptions.contains(user));
  }

  private boolean hasSeveralDevices(UserId user) {
    return hasSeveralDevices.computeIfAbsent(
        user,
        same ->
            replica.history().introductionOf(user).stream()
                    .filter(Enrolment.class::isInstance)
                    .count()
                > 1);
  }

  private RecordReader readerOf(Part part) {
    return part == Part.CHOICES ? choices : marks;
  }

  private void merge(Fragment fragment, Partner from) {
    Runnable askAgain = () -> ask(fragment.user(), fragment.part(), from);
    var unused =
        records
            .merge(fragment.user(), fragment.bytes())
            .whenCompleteAsync(
                (hasChanged, failure) -> {
                  if (failure != null) timers.alarm(askAgain).after(AFTER_A_REFUSAL_MILLIS);
                  else if (hasChanged) spread(fragment, from);
                },
                node);
  }

  /** The messages between this node and its partners. */
  private final class Exchange implements Partner.Owner {
    @Override
    public void greet(Partner partner) {
      if (!isServer || !partner.isServer()) {
        UserId user = isServer ? partner.key.author() : replica.device().user();
        for (Part part : Part.values()) ask(user, part, partner);
        return;
      }
      if (partner.takesAll()) {
        Set<UserId> users = new TreeSet<>(replica.history().users());
        for (Part part : Part.values()) partner.backlog(part).toOffer.addAll(users);
      }
      Set<UserId> wanted = new TreeSet<>(guests);
      for (Partner each : partners.all()) if (!each.isHome()) wanted.addAll(each.subscriptions);
      for (UserId user : wanted) subscribeTo(user, partner);
    }

    /** A new connection is a new partner, and is offered all its copies: it may have lost them. */
    @Override
    public void reviewed() {
      CopyHolders before = holders;
      if (isServer) holders = CopyHolders.among(partners.all());
      if (holders.equals(before)) return;
      for (UserId user : new TreeSet<>(isHome ? replica.history().users() : guests)) {
        Partner holder = holders.of(user);
        if (holder != null && !holder.equals(before.of(user))) offer(user, Part.CHOICES, holder);
      }
    }

    @Override
    public boolean takesAllFrom(Partner partner) {
      return isHome
          || !isServer
          || !partner.isServer()
          || (partners.hasHome() && !partner.isHome());
    }

    @Override
    public void take(Message message, Partner from) {
      replica.readers().run(() -> heed(message, from));
    }

    private void heed(Message message, Partner from) {
      UserId user = message.user();
      if (message instanceof Message.Ping || !isShared(user, from)) return;
      if (message instanceof Want want) {
        from.backlog(want.part()).toAnswer.put(user, want);
        boolean isNew = want.subscribes() && from.subscriptions.add(user);
        if (isNew && isServer && !from.isHome()) subscribeTo(user);
      } else if (message instanceof Unsubscribe) {
        from.subscriptions.remove(user);
      } else if (message instanceof Fragment fragment) {
        if (takes(user, fragment.part(), from)) merge(fragment, from);
      } else if (message instanceof Have have && takes(user, have.part(), from)) {
        if (!readerOf(have.part()).isKnownToHave(user, have.digest())) ask(user, have.part(), from);
      }
    }

    /** Ends a subscription that nobody needs. Choices are taken even so, as a second copy. */
    private boolean takes(UserId user, Part part, Partner from) {
      if (takesAllFrom(from) || isWanted(user)) return true;
      if (from.ownSubscriptions.remove(user)) from.choices.ready.add(new Unsubscribe(user));
      return part == Part.CHOICES;
    }

    @Override
    public @Nullable Message nextFor(Partner partner) {
      Message next = nextFor(partner, Part.CHOICES);
      // Marks would fill the pause, and the next choice would have to wait for their batch.
      return next != null || partner.choices.hasRequests() ? next : nextFor(partner, Part.MARKS);
    }

    /** A new choice goes before all else, and new marks behind all that was asked for. */
    private @Nullable Message nextFor(Partner partner, Part part) {
      Backlog backlog = partner.backlog(part);
      while (!backlog.isEmpty()) {
        Message next = backlog.ready.poll();
        if (next == null && (part == Part.CHOICES || !backlog.hasRequests()))
          next = backlog.takeChange();
        if (next != null || !readerOf(part).mayRead()) return next;
        replica.readers().run(() -> readNext(partner, part));
      }
      return null;
    }

    /** It takes one user off the backlog first, so that a fault in her record costs only that. */
    private void readNext(Partner partner, Part part) {
      Backlog backlog = partner.backlog(part);
      if (!backlog.toAnswer.isEmpty())
        readAnswer(Backlog.takeFirst(backlog.toAnswer.values()), backlog);
      else if (!backlog.toAsk.isEmpty()) readWant(Backlog.takeFirst(backlog.toAsk), part, partner);
      else readHave(Backlog.takeFirst(backlog.toOffer), part, partner);
    }

    private void readAnswer(Want want, Backlog backlog) {
      backlog.deferred.remove(want.user());
      for (byte[] each : readerOf(want.part()).answer(want))
        if (each.length <= Records.FRAGMENT_BYTES_MAX)
          backlog.ready.add(new Fragment(want.user(), want.part(), each));
    }

    private void readWant(UserId user, Part part, Partner partner) {
      if (!isShared(user, partner)) return;
      boolean subscribes =
          partner.isServer()
              ? !isHome && isWanted(user) && isWorthASubscription(user, partner)
              : hasSeveralDevices(user);
      // A subscription brings only what changes later, so it begins by asking for both parts.
      if (subscribes && partner.ownSubscriptions.add(user))
        ask(user, part == Part.CHOICES ? Part.MARKS : Part.CHOICES, partner);
      // An item that is left out is only sent again.
      Set<Integer> held =
          readerOf(part).digestsOf(user).stream().limit(Records.ITEMS_MAX).collect(toSet());
      partner.backlog(part).ready.add(new Want(user, part, subscribes, held));
    }

    private void readHave(UserId user, Part part, Partner partner) {
      int sum = isTold(user, part, partner) ? readerOf(part).sumOf(user) : 0;
      if (sum != 0) partner.backlog(part).ready.add(new Have(user, part, sum));
    }
  }
}
