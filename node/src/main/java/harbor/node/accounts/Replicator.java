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
 *
 * <p>It stores nothing. Each connection begins by comparing digests, so a restart, an old disk and
 * a split are all mended in the same way.
 */
public final class Replicator implements Listener {
  /** The changes of someone who has one device wait for so long, since nobody could read them. */
  private static final long DEFERRED_MILLIS = 300_000;

  private static final long AFTER_A_REFUSAL_MILLIS = 30_000;

  /** Each takes about a third of a millisecond of the node's thread. */
  private static final int READS_PER_SLOT = 40;

  private static final long SLOT_MILLIS = 200;

  private final Replica replica;
  private final Records records;
  private final Executor node;
  private final Timers timers;
  private final Timers.Alarm deferredAlarm;
  private final Partners partners;
  private final boolean isServer;
  private final boolean isHome;
  private final Set<UserId> guests = new HashSet<>();
  private final Map<UserId, Integer> digests = new HashMap<>();
  private final Map<UserId, Boolean> hasSeveralDevices = new HashMap<>();
  private long slotBeganAt = Timers.LONG_AGO;
  private int readsInSlot;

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
  }

  /** A client's write is durable. */
  public void changed(UserId user, byte[] fragment) {
    spread(new Fragment(user, fragment), null);
  }

  /** The record has taken in one from a backup. */
  public void restored(UserId user) {
    digests.remove(user);
    for (Partner each : partners.all()) {
      if (isTold(user, each) && each.backlog.toOffer.add(user)) each.wake();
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
      if (each.backlog.deferred.remove(user)) each.backlog.toOffer.add(user);
      if (!each.isServer()) each.backlog.toAsk.add(user);
      each.wake();
    }
    if (isWanted(user)) subscribeTo(user);
  }

  private void spread(Fragment change, @Nullable Partner source) {
    UserId user = change.user();
    digests.remove(user);
    for (Partner each : partners.all()) {
      if (each.equals(source) || !isTold(user, each)) continue;
      if (change.bytes().length > Records.FRAGMENT_BYTES_MAX) {
        each.backlog.toOffer.add(user);
        each.wake();
      } else if (isAwaited(user, each)) {
        each.backlog.addChange(change, records.hasOnlyMarks(change.bytes()));
        each.wake();
      } else {
        each.backlog.deferred.add(user);
        deferredAlarm.within(DEFERRED_MILLIS);
      }
    }
  }

  private void offerDeferred() {
    for (Partner each : partners.all()) {
      if (each.backlog.toOffer.addAll(each.backlog.deferred)) each.wake();
      each.backlog.deferred.clear();
    }
  }

  private void subscribeTo(UserId user) {
    for (Partner each : partners.all()) subscribeTo(user, each);
  }

  /** A subscription spreads among gateways that have no home server, so it must be worth that. */
  private void subscribeTo(UserId user, Partner at) {
    if (isHome || !at.isServer() || !at.connection.isOpen()) return;
    if (at.ownSubscriptions.contains(user) || !isShared(user, at)) return;
    if (isServer && !at.isHome() && !hasSeveralDevices(user)) return;
    at.backlog.toAsk.add(user);
    at.wake();
  }

  /** Only servers and her own phones ever hold a user's record. */
  private boolean isShared(UserId user, Partner with) {
    return (isServer || user.equals(replica.device().user()))
        && (with.isServer() || user.equals(with.key.author()))
        && !replica.history().isBadgeRevoked(user)
        && !replica.history().isRevoked(with.key.device());
  }

  private boolean isTold(UserId user, Partner to) {
    return (to.subscriptions.contains(user) || to.takesAll()) && isShared(user, to);
  }

  /** A phone may not know of her other devices, so it goes by the server's word. */
  private boolean isAwaited(UserId user, Partner at) {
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

  private int digestOf(UserId user) {
    return digests.computeIfAbsent(user, same -> read(user).stream().reduce(0, Integer::sum));
  }

  private Set<Integer> read(UserId user) {
    Set<Integer> found = records.digestsOf(user);
    if (!found.isEmpty()) readsInSlot++;
    return found;
  }

  private boolean mayRead() {
    if (timers.since(slotBeganAt) >= SLOT_MILLIS) {
      slotBeganAt = timers.now();
      readsInSlot = 0;
    }
    return readsInSlot < READS_PER_SLOT;
  }

  private void merge(Fragment fragment, Partner from) {
    var unused =
        records
            .merge(fragment.user(), fragment.bytes())
            .whenCompleteAsync(
                (hasChanged, failure) -> {
                  if (failure != null) askAgainLater(fragment.user(), from);
                  else if (hasChanged) spread(fragment, from);
                },
                node);
  }

  private void askAgainLater(UserId user, Partner from) {
    Runnable ask =
        () -> {
          from.backlog.toAsk.add(user);
          from.wake();
        };
    timers.alarm(ask).after(AFTER_A_REFUSAL_MILLIS);
  }

  /** The messages between this node and its partners. */
  private final class Exchange implements Partner.Owner {
    @Override
    public void greet(Partner partner) {
      if (!isServer || !partner.isServer()) {
        partner.backlog.toAsk.add(isServer ? partner.key.author() : replica.device().user());
        return;
      }
      if (partner.takesAll())
        partner.backlog.toOffer.addAll(new TreeSet<>(replica.history().users()));
      Set<UserId> wanted = new TreeSet<>(guests);
      for (Partner each : partners.all()) if (!each.isHome()) wanted.addAll(each.subscriptions);
      for (UserId user : wanted) subscribeTo(user, partner);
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
        from.backlog.toAnswer.put(user, want);
        boolean isNew = want.subscribes() && from.subscriptions.add(user);
        if (isNew && isServer && !from.isHome()) subscribeTo(user);
      } else if (message instanceof Unsubscribe) {
        from.subscriptions.remove(user);
      } else if (!takesAllFrom(from) && !isWanted(user)) {
        if (from.ownSubscriptions.remove(user)) from.backlog.toUnsubscribe.add(user);
      } else if (message instanceof Fragment fragment) {
        merge(fragment, from);
      } else if (message instanceof Have have && !isKnownToEqual(have)) {
        from.backlog.toAsk.add(user);
      }
    }

    private boolean isKnownToEqual(Have have) {
      return (digests.containsKey(have.user()) || mayRead())
          && digestOf(have.user()) == have.digest();
    }

    @Override
    public @Nullable Message nextFor(Partner partner) {
      Backlog backlog = partner.backlog;
      while (!backlog.isEmpty()) {
        Message next = backlog.takeReady();
        if (next != null) return next;
        if (!backlog.toUnsubscribe.isEmpty())
          return new Unsubscribe(Backlog.takeFirst(backlog.toUnsubscribe));
        if (backlog.toAnswer.isEmpty() && backlog.toAsk.isEmpty()) next = backlog.takeMarks();
        if (next != null) return next;
        if (!mayRead()) return null;
        replica.readers().run(() -> readNext(partner));
      }
      return null;
    }

    /** It takes one user off the backlog first, so that a fault in her record costs only that. */
    private void readNext(Partner partner) {
      Backlog backlog = partner.backlog;
      Message next = null;
      if (!backlog.toAnswer.isEmpty())
        answer(Backlog.takeFirst(backlog.toAnswer.values()), backlog);
      else if (!backlog.toAsk.isEmpty()) next = ask(Backlog.takeFirst(backlog.toAsk), partner);
      else next = offer(Backlog.takeFirst(backlog.toOffer), partner);
      if (next != null) backlog.addReady(next);
    }

    private void answer(Want want, Backlog backlog) {
      readsInSlot++;
      backlog.deferred.remove(want.user());
      for (byte[] each : records.fragmentsBesides(want.user(), want.digests()))
        if (each.length <= Records.FRAGMENT_BYTES_MAX)
          backlog.addReady(new Fragment(want.user(), each));
    }

    private @Nullable Want ask(UserId user, Partner partner) {
      if (!isShared(user, partner)) return null;
      boolean subscribes = partner.isServer() ? !isHome && isWanted(user) : hasSeveralDevices(user);
      if (subscribes) partner.ownSubscriptions.add(user);
      // An item that is left out is only sent again.
      Set<Integer> held = read(user).stream().limit(Records.ITEMS_MAX).collect(toSet());
      return new Want(user, subscribes, held);
    }

    private @Nullable Have offer(UserId user, Partner partner) {
      return isTold(user, partner) && digestOf(user) != 0 ? new Have(user, digestOf(user)) : null;
    }
  }
}
