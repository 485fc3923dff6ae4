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
import harbor.sync.fetch.Fetcher;
import harbor.sync.frame.Frame;
import harbor.sync.frame.Item;
import harbor.sync.frame.Question;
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
      for (Item item : heard.items())
        if (item instanceof Item.Summary summary && (local.isServer || !appetites.isPartial()))
          gatherer.antiEntropy.heard(summary, from, false);
      return;
    }
    if (wasAlone) custody.claimant.restart();
    if (wasAlone && (station.lane.isBroadcast() || station.lane.isStream()))
      custody.awaited.restart();
    exchanges.heard(from);
    gatherer.antiEntropy.heard(
        from, station.isResponsible() || (from.isSpeaker() && from == station.hub()));
    allowance.open(bytes.length);
    for (Item item : heard.items()) {
      if (!allowance.admits(item)) break;
      if (item instanceof Item.Extension extension) {
        if (!exchanges.side.take(extension, from)) outlook.noteUnknownItem();
        continue;
      }
      station.lane.budget.open(item);
      if (item instanceof Item.Summary summary) {
        gatherer.pull.heard(summary, from);
        gatherer.antiEntropy.heard(summary, from, mayCompare(summary, from, station));
        if (gatherer.antiEntropy.missingCount() >= Pull.FAR_BEHIND_FROM) gatherer.pull.compareAll();
      }
      if (item instanceof Item.Presence presence && station.isOfAnotherPartition(presence))
        gatherer.antiEntropy.heardHub(from);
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
    if (isLeftToOthers(item, from, station)) return;
    if (item instanceof Item.Slice slice) {
      gatherer.heard(slice, from, station);
    } else if (item instanceof Item.Bead bead) {
      gatherer.heard(bead, from, station);
    } else if (item instanceof Item.Share share) {
      gatherer.unpacker.heard(share, from);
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
      if (bulk) for (int hint : have.hints()) gatherer.antiEntropy.named(hint, from);
      // A speaker names an event only when no repair of it is coming, and a peer when no push is.
      boolean prompt =
          bulk || from.isSpeaker() || !from.lane.isBroadcast() || custody.recall.isHolding();
      long patience = prompt ? from.lane.roundTripMillis() / 8 : station.patienceMillis();
      if (bulk && have.hints().size() >= BACKLOG_FROM)
        patience += Fetcher.patienceMillis(from.lane);
      for (int hint : have.hints()) gatherer.heardOf(hint, from, bulk, patience);
    } else if (item instanceof Item.Receipt receipt) {
      custody.claimant.heard(receipt, from);
      // For one who missed an event, another's receipt is often the first news of it.
      gatherer.heardOf(receipt.hint(), from, false, station.patienceMillis());
    } else if (item instanceof Item.Recall question) {
      reminder.heard(question, from, station.isResponsible());
    }
  }

  private boolean mayCompare(Item.Summary summary, Neighbour from, Station station) {
    // It would find that the others lack what it has yet to send, and have them all ask for it.
    if (isLeftToOthers(summary, from, station) || from.lane.ownTalk.isWaiting()) return false;
    if (!from.lane.isBroadcast()) return station.heeds(summary);
    // What the same frame has just yielded is not counted yet. The next digest will do, except in a
    // brisk crowd, where most frames yield something.
    return gatherer.intake.isEmpty()
        || (from.lane.isBriskCrowd()
            && from == station.hub()
            && summary.digests().stream()
                .noneMatch(each -> gatherer.intake.hasAnyIn(each.range())));
  }

  /** A leaf compares with its parent alone, and nobody turns to a hub that it hardly hears. */
  private boolean isLeftToOthers(Item item, Neighbour from, Station station) {
    if (item instanceof Item.Slice || item instanceof Item.Receipt) return false;
    if (from.isAsleep() || from.lane.isAsleep()) return false;
    boolean offers = item instanceof Item.Have have && have.tone() == Item.Tone.BULK;
    return station.isFaint(from)
        || ((item instanceof Item.Summary || offers) && station.isOthersHub(from));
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

  private void answer(Item.Addressed item, Neighbour from, Station station) {
    boolean mayKnow =
        item instanceof Item.Awaited && (local.isServer || AwaitedReceipts.isMeeting(from.lane));
    if (item.to() == null && !station.isResponsible() && !mayKnow) return;
    if (item instanceof Item.Want want) {
      station.answer(want, from);
    } else if (item instanceof Item.Pulling pulling) {
      Question.Compare ofStore = item instanceof Item.Query query ? query.ofStore() : null;
      if (ofStore != null) {
        // The answer would name what this node has yet to send, and have everyone ask for that.
        if (from.lane.ownTalk.isWaiting() || station.server.isVolunteering()) return;
        gatherer.antiEntropy.asked(ofStore, from);
      }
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
    } else if (item instanceof Item.Shortage shortage) {
      gatherer.unpacker.overheard(shortage, from.lane);
    } else if (item instanceof Item.Query query && query.ofStore() != null) {
      gatherer.antiEntropy.overheard(
          query.ofStore(), from, from.lane.crowd.named(Objects.requireNonNull(query.to())));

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
