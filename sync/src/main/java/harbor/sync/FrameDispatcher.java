package harbor.sync;

import harbor.room.identity.DeviceId;
import harbor.room.wire.Malformed;
import harbor.sync.custody.AwaitedReceipts;
import harbor.sync.custody.CargoForwarder;
import harbor.sync.custody.Custodian;
import harbor.sync.custody.OwnEventQuery;
import harbor.sync.custody.OwnEventResponder;
import harbor.sync.custody.ReceiptRequester;
import harbor.sync.custody.ReceiptRouter;
import harbor.sync.fetch.Fetcher;
import harbor.sync.frame.Frame;
import harbor.sync.frame.Item;
import harbor.sync.frame.Question;
import harbor.sync.held.SyncContext;
import harbor.sync.lane.Lane;
import harbor.sync.lane.Neighbour;
import harbor.sync.pull.Pull;
import harbor.sync.reconcile.ReconciliationPolicy;
import java.util.Objects;

/** Takes each frame apart, and hands its items to the parts of sync that they are for. */
final class FrameDispatcher {
  private static final int BACKLOG_FROM = 8;

  /** The parts that see events to safety. */
  record Custody(
      ReceiptRequester claimant,
      Custodian custodian,
      CargoForwarder porter,
      ReceiptRouter receipts,
      AwaitedReceipts awaited,
      OwnEventQuery recall) {}

  private final SyncContext context;
  private final EventReceiver eventReceiver;
  private final ReconciliationPolicy reconciliationPolicy;
  private final SpareAir air;
  private final GatewayRoute gatewayRoute;
  private final Custody custody;
  private final Exchanges exchanges;
  private final NeighbourCounter neighbourCounter;
  private final Reachability reachability;
  private final OwnEventResponder ownEventResponder;
  private final FrameAllowance allowance;

  FrameDispatcher(
      SyncContext context,
      EventReceiver eventReceiver,
      ReconciliationPolicy reconciliationPolicy,
      SpareAir air,
      GatewayRoute gatewayRoute,
      Custody custody,
      Exchanges exchanges,
      NeighbourCounter neighbourCounter,
      Reachability reachability) {
    this.context = context;
    this.eventReceiver = eventReceiver;
    this.reconciliationPolicy = reconciliationPolicy;
    this.air = air;
    this.gatewayRoute = gatewayRoute;
    this.custody = custody;
    this.exchanges = exchanges;
    this.neighbourCounter = neighbourCounter;
    this.reachability = reachability;
    this.ownEventResponder = new OwnEventResponder(context);
    this.allowance = new FrameAllowance(context);
  }

  void heard(LaneHandler handler, byte[] delivered) {
    byte[] bytes = handler.lane.fragments.reassemble(delivered);
    if (bytes == null) return;
    Frame frame;
    try {
      frame = Frame.decode(bytes);
    } catch (Malformed e) {
      DeviceId outdated = Frame.outdatedSender(bytes, context.venueTag);
      if (outdated != null) reachability.noteOutdated(outdated);
      return;
    }
    if (frame.sender().equals(Frame.AS_BEFORE)) {
      Neighbour known = handler.lane.isBroadcast() ? null : handler.lane.neighbourTable.lastHeard();
      if (known == null) return;
      frame = new Frame(context.venueTag, known.device, frame.backlogged(), frame.items());
    }
    if (frame.venueTag() != context.venueTag || frame.sender().equals(context.self())) return;
    boolean wasAlone =
        handler.lane.silentMillis() > 30_000 || handler.lane.neighbourTable.lastHeard() == null;
    Lane.Heard heard = handler.lane.heard(frame, bytes.length);
    Neighbour from = heard.from();
    neighbourCounter.heard(from.device);
    if (handler.isIgnored()) {
      for (Item item : heard.items())
        if (item instanceof Item.Summary summary
            && (context.isServer || !reconciliationPolicy.isPartial()))
          eventReceiver.antiEntropy.heard(summary, from, false);
      return;
    }
    if (wasAlone) custody.claimant.restart();
    if (wasAlone && (handler.lane.isBroadcast() || handler.lane.isStream()))
      custody.awaited.restart();
    exchanges.heard(from);
    eventReceiver.antiEntropy.heard(
        from, handler.isResponsible() || (from.isSpeaker() && from == handler.hub()));
    allowance.open(bytes.length);
    for (Item item : heard.items()) {
      if (!allowance.admits(item)) break;
      if (item instanceof Item.Extension extension) {
        if (!gatewayRoute.take(extension, from) && !exchanges.side.take(extension, from))
          reachability.noteUnknownItem();
        continue;
      }
      handler.lane.budget.open(item);
      if (item instanceof Item.Summary summary) {
        eventReceiver.pull.heard(summary, from);
        eventReceiver.antiEntropy.heard(summary, from, mayCompare(summary, from, handler));
        if (eventReceiver.antiEntropy.missingCount() >= Pull.FAR_BEHIND_FROM)
          eventReceiver.pull.compareAll();
      }
      if (item instanceof Item.Presence presence) gatewayRoute.heard(presence, from);
      if (callsForEnrolment(item) && context.holdings.enrolments(from.device).isEmpty())
        from.askWhoItIs();
      handler.observe(item, from);
      if (!(item instanceof Item.Addressed addressed)) take(item, from, handler);
      else if (isForAnother(item)) overhear(addressed, from, handler);
      else if (from.isAsleep()) from.lane.repeatForSleepers(() -> answer(addressed, from, handler));
      else answer(addressed, from, handler);
    }
  }

  private void take(Item item, Neighbour from, LaneHandler handler) {
    if (item instanceof Item.ServerReceipt receipt) custody.receipts.heard(receipt.ids(), from);
    else if (item instanceof Item.Cargo cargo) custody.porter.heard(cargo, from);
    if (isLeftToOthers(item, from, handler)) return;
    if (item instanceof Item.Slice slice) {
      eventReceiver.heard(slice, from, handler);
    } else if (item instanceof Item.Bead bead) {
      eventReceiver.heard(bead, from, handler);
    } else if (item instanceof Item.Share share) {
      eventReceiver.fecReceiver.heard(share, from);
    } else if (item instanceof Item.Span span) {
      eventReceiver.heard(span, from, handler);
    } else if (item instanceof Item.Have have && have.tone() == Item.Tone.OWED) {
      if (!from.lane.isBroadcast()) eventReceiver.pull.order(have, from);
    } else if (item instanceof Item.Have have) {
      boolean bulk = have.tone() == Item.Tone.BULK;
      // Slow broadcasts are needed for talk, and what a partial phone wants of a backlog it pulls.
      boolean isOthers =
          reconciliationPolicy.isPartial()
              && !context.isServer
              && handler.leavesCatchUpToConnections();
      if (bulk && from.lane.isBroadcast() && (isOthers || air.isSwamped(from.lane))) return;
      if (bulk && !reconciliationPolicy.takesMore(from.lane, eventReceiver.fetcher.bulkCount()))
        return;
      if (bulk) for (int hint : have.hints()) eventReceiver.antiEntropy.named(hint, from);
      // A speaker names an event only when no repair of it is coming, and a peer when no push is.
      boolean prompt =
          bulk || from.isSpeaker() || !from.lane.isBroadcast() || custody.recall.isHolding();
      long patience = prompt ? from.lane.roundTripMillis() / 8 : handler.patienceMillis();
      if (bulk && have.hints().size() >= BACKLOG_FROM)
        patience += Fetcher.patienceMillis(from.lane);
      for (int hint : have.hints()) eventReceiver.heardOf(hint, from, bulk, patience);
    } else if (item instanceof Item.Receipt receipt) {
      custody.claimant.heard(receipt, from);
      // For one who missed an event, another's receipt is often the first news of it.
      eventReceiver.heardOf(receipt.hint(), from, false, handler.patienceMillis());
    } else if (item instanceof Item.Recall question) {
      ownEventResponder.heard(question, from, handler.isResponsible());
    }
  }

  private boolean mayCompare(Item.Summary summary, Neighbour from, LaneHandler handler) {
    // It would find that the others lack what it has yet to send, and have them all ask for it.
    if (isLeftToOthers(summary, from, handler) || from.lane.ownTalk.isWaiting()) return false;
    if (!from.lane.isBroadcast()) return handler.heeds(summary);
    // What the same frame has just yielded is not counted yet. The next digest will do, except in a
    // brisk crowd, where most frames yield something.
    return eventReceiver.arrivalQueue.isEmpty()
        || (from.lane.isBriskCrowd()
            && from == handler.hub()
            && summary.digests().stream()
                .noneMatch(each -> eventReceiver.arrivalQueue.hasAnyIn(each.range())));
  }

  /** A leaf compares with its parent alone, and nobody turns to a hub that it hardly hears. */
  private boolean isLeftToOthers(Item item, Neighbour from, LaneHandler handler) {
    if (item instanceof Item.Slice || item instanceof Item.Receipt) return false;
    if (from.isAsleep() || from.lane.isAsleep()) return false;
    boolean offers = item instanceof Item.Have have && have.tone() == Item.Tone.BULK;
    return handler.isFaint(from)
        || ((item instanceof Item.Summary || offers) && handler.isOthersHub(from));
  }

  /** A partial phone is not sent the enrolments by which it knows servers and checks seals. */
  private boolean callsForEnrolment(Item item) {
    boolean isOfServer = item instanceof Item.Summary summary && summary.appetite().wantsAll();
    boolean isSealed =
        item instanceof Item.Vote
            || item instanceof Item.VoteQuery
            || item instanceof Item.RoomTimeQuery;
    return (isOfServer || (isSealed && !isForAnother(item))) && reconciliationPolicy.isPartial();
  }

  private boolean isForAnother(Item item) {
    return item instanceof Item.Addressed addressed
        && addressed.to() != null
        && !context.self().equals(addressed.to());
  }

  private void answer(Item.Addressed item, Neighbour from, LaneHandler handler) {
    boolean mayKnow =
        item instanceof Item.Awaited && (context.isServer || AwaitedReceipts.isMeeting(from.lane));
    boolean isForAll = item instanceof Item.Query any && any.question().equals(Question.LOSS_ALERT);
    if (item.to() == null && !handler.isResponsible() && !mayKnow && !isForAll) return;
    if (item instanceof Item.Want want) {
      handler.answer(want, from);
    } else if (item instanceof Item.Pulling pulling) {
      Question.Compare ofStore = item instanceof Item.Query query ? query.ofStore() : null;
      if (ofStore != null) {
        // The answer would name what this node has yet to send, and have everyone ask for that.
        if (from.lane.ownTalk.isWaiting() || handler.fetchServer.isVolunteering()) return;
        eventReceiver.antiEntropy.asked(ofStore, from);
      }
      // The page would be out of date at once, and its asker repeats the query after the rush.
      if (item instanceof Item.Query query
          && query.question() instanceof Question.PageOf
          && from.lane.isInACrowd()
          && from.lane.rush.isSurging()) return;
      eventReceiver.pull.heard(pulling, from);
    } else if (item instanceof Item.Shortage shortage) {
      handler.fetchServer.take(shortage);
    } else if (item instanceof Item.WhoIs question) {
      handler.fetchServer.take(question);
    } else if (item instanceof Item.Awaited question) {
      custody.receipts.heard(question, from);
    } else if (item instanceof Item.Claim claim) {
      custody.custodian.pressed(claim.hint(), from);
      if (custody.custodian.fetchesFor(from)) eventReceiver.heardOf(claim.hint(), from, false, 0);
    } else if (item instanceof Item.Deposit deposit) {
      custody.custodian.heard(deposit, from);
    } else if (item instanceof Item.Depositing answer) {
      custody.claimant.heard(answer, from);
    } else if (item instanceof Item.Ping ping) {
      from.lane.answerPing(from, ping.serial());
    } else if (item instanceof Item.Pong pong) {
      from.lane.pong(pong.serial(), from);
    } else if (item instanceof Item.Recalled answer) {
      custody.recall.heard(answer, from);
      for (int hint : answer.hints()) eventReceiver.heardOf(hint, from, false, 0);
    } else {
      exchanges.heard(item, from);
    }
  }

  private void overhear(Item.Addressed item, Neighbour from, LaneHandler handler) {
    if (item instanceof Item.Want want) {
      eventReceiver.fetcher.overheard(
          want, from.lane.neighbourTable.named(Objects.requireNonNull(want.to())));
      want.hints().forEach(from.lane.offers::withdraw);
    } else if (item instanceof Item.Shortage shortage) {
      eventReceiver.fecReceiver.overheard(shortage, from.lane);
    } else if (item instanceof Item.Query query) {
      Neighbour source = from.lane.neighbourTable.named(Objects.requireNonNull(query.to()));
      from.lane.crowdQueries.overheard(query, from, source);
      if (query.ofStore() != null)
        eventReceiver.antiEntropy.overheard(query.ofStore(), from, source);
    } else if (item instanceof Item.Reply reply) {
      from.lane.crowdQueries.overheard(reply, from);
    } else if (item instanceof Item.More request) {
      handler.repairReceiver.overheard(request);
    } else if (item instanceof Item.Recalled answer) {
      ownEventResponder.overheard(answer);
    } else if (item instanceof Item.WhoIs question) {
      eventReceiver.arrivalQueue.orphans.overheard(question.devices(), from.lane);
    } else {
      exchanges.overheard(item, from);
    }
  }
}
