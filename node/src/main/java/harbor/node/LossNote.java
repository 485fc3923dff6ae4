package harbor.node;

import harbor.node.siblings.Siblings;
import harbor.sync.SideChannel;
import harbor.sync.reconcile.HomeLag;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Remembers that a server has lost events, until it has been level with all who may hold them: a
 * gateway with the home server, and a home server with another one or with every gateway. Phones
 * can end a {@link Recovery}, but they hold only their own rooms.
 */
final class LossNote {
  private static final String NOTE = "recovering.until.home";
  private static final String LOST = "yes";

  /** One of several home servers cannot tell its first start from the loss of its whole folder. */
  private static final String NEW = "new";

  /** A home server has been level with some of its gateways. */
  private static final String REFILLED = "refilled";

  /** How long a home server waits for gateways, in one run. They may have been packed away. */
  private static final long GATEWAY_WAIT_MILLIS = 900_000;

  private final StoredHistory storage;
  private final CatchUpState state;
  private final HomeLag homeLag;
  private final AwaitedGateways gateways;
  private @Nullable String noted;
  private boolean isNew;
  private boolean wasCounted;
  private boolean isRefilled;
  private boolean isMadeGood;

  /** A venue needs only one server, and that one waits for none. */
  private boolean expectsAnother;

  LossNote(StoredHistory storage, CatchUpState state, HomeLag homeLag) {
    this.storage = storage;
    this.state = state;
    this.homeLag = homeLag;
    this.gateways = new AwaitedGateways(storage);
    this.noted = storage.store.note(NOTE);
    this.isRefilled = REFILLED.equals(noted) && !state.knowsOfLoss();
  }

  static boolean isCertain(StoredHistory storage) {
    return LOST.equals(storage.store.note(NOTE));
  }

  void noteLineToHome() {
    expectsAnother |= storage.isHost && !storage.isHome;
  }

  boolean awaitsAServer() {
    return expectsAnother && isOpen();
  }

  /** Whether it has not been level with any. */
  boolean awaitsItsFirstServer() {
    return awaitsAServer() && !isRefilled;
  }

  /** Whether it has been level with some gateways, which would take that for the whole. */
  boolean awaitsMoreGateways() {
    return awaitsAServer() && isRefilled;
  }

  private boolean isOpen() {
    return !isMadeGood && (noted != null || isNew || state.knowsOfLoss());
  }

  void write(Siblings siblings, SideChannel side, long now) {
    isNew |= siblings.areExpected() && state.storeAge() == StoreAge.NEW;
    if (storage.history().end() != null) {
      isMadeGood = true;
    } else if (!storage.isHome) {
      // Once the home server has given its count, anybody may fill that.
      wasCounted |= homeLag.isBehind();
      isMadeGood |= (wasCounted || homeLag.hearsHome()) && !state.awaitsHome();
    } else if (isOpen()) {
      gateways.review(side.neighbours(), state, now);
      expectsAnother = siblings.areExpected() || gateways.areAnyValid();
      isRefilled |= gateways.hasMetAny();
      boolean hasJoined = siblings.areServing() && !siblings.isBehind();
      boolean givesUp =
          (isRefilled || !siblings.areExpected())
              && now - gateways.awaitedSince() >= GATEWAY_WAIT_MILLIS;
      isMadeGood =
          givesUp || (!state.knowsOfLoss() && (hasJoined || (isRefilled && gateways.hasMetAll())));
    }
    String due = dueNote();
    if (Objects.equals(due, noted) || !expectsAnother) return;
    storage.store.putNote(NOTE, due);
    storage.group().answers.add(() -> noted = due);
  }

  private @Nullable String dueNote() {
    if (!isOpen()) return null;
    if (isRefilled) return REFILLED;
    if (noted != null) return noted;
    return state.knowsOfLoss() ? LOST : NEW;
  }
}
