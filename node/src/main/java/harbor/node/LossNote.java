package harbor.node;

import harbor.sync.reconcile.HomeLag;

/**
 * Remembers that a gateway has lost events, until it has been level with the home server. Its
 * hall's phones can end a {@link Recovery}, but they hold only their own rooms.
 */
final class LossNote {
  private static final String NOTE = "recovering.until.home";

  private final StoredHistory storage;
  private final CatchUpState state;
  private final HomeLag homeLag;
  private boolean isNoted;
  private boolean dialsHome;
  private boolean isMadeGood;

  LossNote(StoredHistory storage, CatchUpState state, HomeLag homeLag) {
    this.storage = storage;
    this.state = state;
    this.homeLag = homeLag;
    this.isNoted = storage.store.note(NOTE) != null;
  }

  /** A venue needs no home server, and a gateway that has none waits for none. */
  void noteLineToHome() {
    dialsHome = storage.isHost && !storage.isHome;
  }

  boolean awaitsHome() {
    return dialsHome && !isMadeGood && (isNoted || state.knowsOfLoss());
  }

  void write() {
    isMadeGood |= homeLag.hearsHome() && !state.awaitsHome();
    boolean awaits = awaitsHome();
    if (awaits == isNoted || !dialsHome) return;
    storage.store.putNote(NOTE, awaits ? "yes" : null);
    storage.group().answers.add(() -> isNoted = awaits);
  }
}
