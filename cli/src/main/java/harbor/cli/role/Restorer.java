package harbor.cli.role;

import harbor.assembly.Assembly;
import harbor.node.Node;
import harbor.node.Replica;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Takes a {@link Handover} into a running node. Each file goes once all of it is durable. */
final class Restorer {
  private final Handover handover;
  private final Assembly assembly;
  private final CompletableFuture<?> end;
  private final List<Importer> importers;
  private boolean mayBeOwed = true;

  /**
   * @param end completes when the node has died, or is to stop
   */
  Restorer(Handover handover, Assembly assembly, CompletableFuture<?> end) {
    this.handover = handover;
    this.assembly = assembly;
    this.end = end;
    Node node = assembly.node();
    importers =
        List.of(
            new Importer(handover.unsent, handover.venue, node, end, Replica::restoreUnsent),
            new Importer(handover.carried, handover.venue, node, end, Replica::adopt),
            new Importer(handover.events, handover.venue, node, end));
  }

  /** Tells the node whether events are waiting for it. It must know that before it serves. */
  static boolean declareDebt(Handover handover, Node node) {
    boolean isOwed = handover.hasEvents();
    node.tell(replica -> replica.debts().setTakingIn(Restorer.class, isOwed));
    return isOwed;
  }

  /** As {@link #consume}, and the node does not call its history whole meanwhile. */
  void poll() {
    if (handover.hasEvents()) mayBeOwed |= declareDebt(handover, assembly.node());
    consume();
    if (mayBeOwed) mayBeOwed = declareDebt(handover, assembly.node());
  }

  /** What fails is tried again at the next call. */
  void consume() {
    // Read markers are to follow the events, whose file is written before theirs.
    boolean hasAccounts = handover.accounts.isWaiting();
    handover.devices.consume(assembly.sessions()::restore, end);
    importers.forEach(Importer::consume);
    if (hasAccounts) handover.accounts.consume(assembly.accountData()::restore, end);
  }
}
