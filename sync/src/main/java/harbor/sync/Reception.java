package harbor.sync;

import harbor.room.identity.DeviceId;
import harbor.room.wire.Malformed;
import harbor.sync.custody.AwaitedReceipts;
import harbor.sync.custody.Claimant;
import harbor.sync.custody.Custodian;
import harbor.sync.custody.Porter;
import harbor.sync.custody.Recall;
import harbor.sync.custody.ReceiptRouter;
import harbor.sync.custody.Reminder;
import harbor.sync.fetch.Listener;
import harbor.sync.frame.Frame;
import harbor.sync.frame.Item;
import harbor.sync.held.Local;
import harbor.sync.lane.Lane;
import harbor.sync.lane.Neighbour;
import harbor.sync.pull.Pull;
import harbor.sync.reconcile.Appetites;
import java.util.Objects;

/** Takes each frame apart, and hands its items to the parts of sync that they are for. */
final class Reception {
  private static final int BACKLOG_FROM = 8;

  /** The parts that see events to safety. */
  record Custody(
      Claimant claimant,
      Custodian custodian,
      Porter porter,
      ReceiptRouter receipts,
      AwaitedReceipts awaited,
      Recall recall) {}

  private final Local local;
  private final Gatherer gatherer;
  private final Appetites appetites;
  private final SpareAir air;
  private final Bearings bearings;
  private final Custody custody;
  private final Exchanges exchanges;
  private final Census census;
  private final Outlook outlook;
  private final Reminder reminder;
  private final FrameAllowance allowance;

  Reception(
      Local local,
      Gatherer gatherer,
      Appetites appetites,
      SpareAir air,
      Bearings bearings,
      Custody custody,
      Exchanges exchanges,
      Census census,
      Outlook outlook) {
    this.local = local;
    this.gatherer = gatherer;
    this.appetites = appetites;
    this.air = air;
    this.bearings = bearings;
    this.custody = custody;
    this.exchanges = exchanges;
    this.census = census;
    this.outlook = outlook;
    this.reminder = new Reminder(local);
    this.allowance = new FrameAllowance(local);
  }

  void heard(Station station, byte[] delivered) {
    byte[] bytes = station.lane.fragments.reassemble(delivered);
    if (bytes == null) return;
    Frame frame;
    try {
      frame = Frame.decode(bytes);
    } catch (Malformed e) {
      DeviceId outdated = Frame.outdatedSender(bytes, local.venueTag);
      if (outdated != null) outlook.noteOutdated(outdated);
      return;
    }
    if (frame.sender().equals(Frame.AS_BEFORE)) {
      Neighbour known = station.lane.isBroadcast() ? null : station.lane.crowd.lastHeard();
      if (known == null) return;
      frame = new Frame(local.venueTag, known.device, frame.backlogged(), frame.items());
    }
    if (frame.venueTag() != local.venueTag || frame.sender().equals(local.self())) return;
    boolean wasAlone =
        station.lane.silentMillis() > 30_000 || station.lane.crowd.lastHeard() == null;
    Lane.Heard heard = station.lane.heard(frame, bytes.length);
    Neighbour from = heard.from();
    census.heard(from.device);
    if (station.isIgnored()) {
      for (Item item : heard.items()) {
        boolean isPartial = appetites.isPartial() && !local.isServer;
        if (isPartial && item instanceof Item.Listing listing) gatherer.unheeded.note(listing);
        if (isPartial || !compares(item)) continue;
        if (item instanceof Item.Summary summary) item = gatherer.reconciler.narrow(summary, from);
        gatherer.reconciler.noteGaps(item, from);
      }
      return;
    }
    if (wasAlone) custody.claimant.restart();
    if (wasAlone && (station.lane.isBroadcast() || station.lane.isStream()))
      custody.awaited.restart();
    exchanges.heard(from);
    if (station.lane.isBroadcast() && station.isResponsible())
      gatherer.reconciler.compareOnce(from);
    boolean fromHub = from.isSpeaker() && from == station.hub();
    if (fromHub) gatherer.reconciler.suspectTrickle(from);
    gatherer.reconciler.heard(
        from, (station.isResponsible() || fromHub) && !station.isCatchingUp());
    allowance.open(bytes.length);
    for (Item item : heard.items()) {
      if (!allowance.admits(item)) break;
      if (item instanceof Item.Extension extension) {
        if (!exchanges.side.take(extension, from)) outlook.noteUnknownItem();
        continue;
      }
      station.lane.budget.open(item);
      if (item instanceof Item.Listing listing && !gatherer.reconciler.heeds(listing, from)) {
        if (from.isApart()) gatherer.unheeded.note(listing);
        else gatherer.reconciler.noteGaps(item, from);
        continue;
      }
      if (item instanceof Item.Summary summary) {
        gatherer.pull.heard(summary, from);
        item = gatherer.reconciler.narrow(summary, from);
      }
      if (item instanceof Item.Presence presence && station.isOfAnotherPartition(presence))
        gatherer.reconciler.heardHub(from);
      if (item instanceof Item.Presence presence) bearings.heard(presence, from);
      if (callsForEnrolment(item) && local.holdings.enrolments(from.device).isEmpty())
        from.askWhoItIs();
      station.observe(item, from);
      if (!(item instanceof Item.Addressed addressed)) take(item, from, station);
      else if (addressed.to() != null && !local.self().equals(addressed.to()))
        overhear(addressed, from, station);
      else if (from.isAsleep()) from.lane.repeatForSleepers(() -> answer(addressed, from, station));
      else answer(addressed, from, station);
    }
  }

  private void take(Item item, Neighbour from, Station station) {
    if (item instanceof Item.ServerReceipt receipt) custody.receipts.heard(receipt.ids(), from);
    else if (item instanceof Item.Cargo cargo) custody.porter.heard(cargo, from);
    if (isLeftToOthers(item, from, station)) {
      gatherer.reconciler.noteGaps(item, from);
      return;
    }

    // It would find that the others lack what it has yet to send, and have them all ask for it.
    if (compares(item) && from.lane.ownTalk.isWaiting()) {
      gatherer.reconciler.noteGaps(item, from);
      return;
    }
    if (item instanceof Item.Slice slice) {
      gatherer.heard(slice, from, station);
    } else if (item instanceof Item.Bead bead) {
      gatherer.heard(bead, from, station);
    } else if (item instanceof Item.Share share) {
      gatherer.unpacker.heard(share, from);
    } else if (item instanceof Item.Sketch sketch) {
      gatherer.reconciler.heard(sketch, from);
    } else if (item instanceof Item.Span span) {
      gatherer.heard(span, from, station);
    } else if (item instanceof Item.Have have && have.tone() == Item.Tone.OWED) {
      if (!from.lane.isBroadcast()) gatherer.pull.order(have.hints(), from);
    } else if (item instanceof Item.Have have) {
      boolean bulk = have.tone() == Item.Tone.BULK;
      // Slow broadcasts are needed for talk, and what a partial phone wants of a backlog it pulls.
      boolean isOthers =
          appetites.isPartial() && !local.isServer && station.leavesCatchUpToConnections();
      if (bulk && from.lane.isBroadcast() && (isOthers || air.isSwamped(from.lane))) return;
      if (bulk && !appetites.takesMore(from.lane, gatherer.fetcher.bulkCount())) return;
      if (bulk) gatherer.reconciler.offered(have.hints(), from);
      // A speaker names an event only when no repair of it is coming, and a peer when no push is.
      boolean prompt =
          bulk || from.isSpeaker() || !from.lane.isBroadcast() || custody.recall.isHolding();
      long patience = prompt ? from.lane.roundTripMillis() / 8 : station.patienceMillis();
      if (bulk && have.hints().size() >= BACKLOG_FROM) patience += from.lane.floor.patienceMillis();
      for (int hint : have.hints()) gatherer.heardOf(hint, from, bulk, patience);
    } else if (item instanceof Item.Receipt receipt) {
      custody.claimant.heard(receipt, from);
      // For one who missed an event, another's receipt is often the first news of it.
      gatherer.heardOf(receipt.hint(), from, false, station.patienceMillis());
    } else if (item instanceof Item.Summary summary) {
      // What a mix in the same frame has just yielded is not counted yet. The next digest will do.
      if (from.lane.isBroadcast() ? gatherer.intake.isEmpty() : station.heeds(summary))
        gatherer.reconciler.heard(summary, from);
      if (gatherer.reconciler.missingCount() >= Pull.FAR_BEHIND_FROM) gatherer.pull.compareAll();
    } else if (item instanceof Item.Listing listing) {
      if (gatherer.reconciler.heard(listing, from))
        station.describer.listInReturn(listing.range(), from);
    } else if (item instanceof Item.Recall question) {
      reminder.heard(question, from, station.isResponsible());
    }
  }

  /** A leaf compares with its parent alone, and nobody turns to a hub that it hardly hears. */
  private boolean isLeftToOthers(Item item, Neighbour from, Station station) {
    if (item instanceof Item.Slice || item instanceof Item.Receipt) return false;
    if (from.isAsleep() || from.lane.isAsleep()) return false;
    // It would only ask again. In a crowd, where all would act on one answer, that costs less.
    if (from.lane.crowd.size() < Listener.SMALL_CROWD && gatherer.reconciler.isInquiringOf(from))
      return false;
    boolean offers = item instanceof Item.Have have && have.tone() == Item.Tone.BULK;
    return station.isFaint(from) || ((compares(item) || offers) && station.isOthersHub(from));
  }

  /** A partial phone is not sent the enrolments by which it knows servers and checks seals. */
  private boolean callsForEnrolment(Item item) {
    boolean isOfServer = item instanceof Item.Summary summary && summary.appetite().wantsAll();
    boolean isSealed =
        item instanceof Item.Vote
            || item instanceof Item.VoteQuery
            || item instanceof Item.RoomTimeQuery;
    return (isOfServer || isSealed) && appetites.isPartial();
  }

  private static boolean compares(Item item) {
    return item instanceof Item.Summary
        || item instanceof Item.Sketch
        || item instanceof Item.Listing;
  }

  private void answer(Item.Addressed item, Neighbour from, Station station) {
    boolean isForServers = local.isServer && item instanceof Item.Awaited;
    if (item.to() == null && !station.isResponsible() && !isForServers) return;
    if (item instanceof Item.Want want) {
      station.answer(want, from);
    } else if (item instanceof Item.Pulling pulling) {
      gatherer.pull.heard(pulling, from);
    } else if (item instanceof Item.Shortage shortage) {
      station.server.take(shortage);
    } else if (item instanceof Item.WhoIs question) {
      station.server.take(question);
    } else if (item instanceof Item.Awaited question) {
      custody.receipts.heard(question, from);
    } else if (item instanceof Item.Claim claim) {
      custody.custodian.pressed(claim.hint(), from);
      gatherer.heardOf(claim.hint(), from, false, 0);
    } else if (item instanceof Item.Ask ask) {
      // A listing of what is still coming in would only be answered with offers of it.
      boolean futile =
          from.lane.isBroadcast()
              && station.isCatchingUp()
              && local.held.count(ask.range()) <= ask.count()
              && !from.isSpeaker();

      boolean underWay = from.lane.ownTalk.isWaiting() || station.server.isVolunteering();
      if (!futile && !underWay) station.describer.answer(ask, from);
    } else if (item instanceof Item.Ping ping) {
      from.lane.answerPing(from, ping.serial());
    } else if (item instanceof Item.Pong pong) {
      from.lane.pong(pong.serial(), from);
    } else if (item instanceof Item.Recalled answer) {
      custody.recall.heard(answer, from);
      for (int hint : answer.hints()) gatherer.heardOf(hint, from, false, 0);
    } else {
      exchanges.heard(item, from);
    }
  }

  private void overhear(Item.Addressed item, Neighbour from, Station station) {
    if (item instanceof Item.Want want) {
      gatherer.fetcher.overheard(want, from.lane.crowd.named(Objects.requireNonNull(want.to())));
      want.hints().forEach(from.lane.offers::withdraw);
      if (want.bulk() && want.manner() == Item.Manner.PLAIN && station.describer.hasDelegated())
        station.server.standBy(want, from);
    } else if (item instanceof Item.Shortage shortage) {
      gatherer.unpacker.overheard(shortage, from.lane);
    } else if (item instanceof Item.Ask ask) {
      gatherer.reconciler.overheard(ask, from);

    } else if (item instanceof Item.More request) {
      station.listener.overheard(request);
    } else if (item instanceof Item.Recalled answer) {
      reminder.overheard(answer);
    } else if (item instanceof Item.WhoIs question && from.lane.doubt.isGrave()) {
      gatherer.intake.orphans.leaveToAnother(question.devices());
    } else {
      exchanges.overheard(item, from);
    }
  }
}
