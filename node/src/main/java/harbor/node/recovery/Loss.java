package harbor.node.recovery;

import harbor.node.store.Codec;
import harbor.node.store.Note;
import harbor.node.store.Store;
import harbor.room.identity.UserId;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/**
 * What a server may have lost, and how far the others have made that good.
 *
 * @param logEnd the arrival number at which its log ended before, or 0 if that is not known
 * @param isRefilled it has been level with another server since
 * @param heard the gateways whose logs have been read to the end since
 */
record Loss(Evidence evidence, long logEnd, boolean isRefilled, Set<UserId> heard) {
  static final Loss NONE = new Loss(Evidence.NONE, 0, false, Set.of());

  private static final Note<Loss> NOTE =
      new Note<>("recovering.until.home", new Codec<>(Loss::ofWord, Loss::word));

  /** The log's end, and then the badges' numbers. A store of an earlier release has none. */
  private static final Note<List<Long>> HEARD_NOTE =
      new Note<>("recovering.heard", Codec.LONG.list(" "));

  /** The weakest first. */
  enum Evidence {
    NONE,
    /** It cannot tell its first start from the loss of its whole folder. */
    NEW,
    /** Another server has read further in its log, or holds a predecessor's enrolment. */
    SHOWN,
    /** Its own folder shows it. */
    OWN
  }

  static Loss by(Evidence evidence, long logEnd) {
    return new Loss(evidence, logEnd, false, Set.of());
  }

  static Loss read(Store store) {
    Loss loss = NOTE.readOr(store, NONE);
    List<Long> numbers = HEARD_NOTE.readOr(store, List.of(0L));
    Set<UserId> heard = new TreeSet<>();
    for (long badge : numbers.subList(1, numbers.size())) heard.add(new UserId((int) badge));
    return new Loss(loss.evidence, numbers.get(0), loss.isRefilled, heard);
  }

  void write(Store store) {
    List<Long> numbers = new ArrayList<>(List.of(logEnd));
    for (UserId each : heard) numbers.add((long) each.number());
    NOTE.write(store, isOpen() ? this : null);
    HEARD_NOTE.write(store, isOpen() ? numbers : null);
  }

  boolean isOpen() {
    return evidence != Evidence.NONE;
  }

  boolean isCertain() {
    return evidence.compareTo(Evidence.NEW) > 0;
  }

  Loss refilled() {
    return new Loss(evidence, logEnd, true, heard);
  }

  Loss having(Collection<UserId> gateways) {
    if (heard.containsAll(gateways)) return this;
    Set<UserId> all = new TreeSet<>(heard);
    all.addAll(gateways);
    return new Loss(evidence, logEnd, isRefilled, all);
  }

  Loss without(Collection<UserId> gateways) {
    Set<UserId> rest = new TreeSet<>(heard);
    return rest.removeAll(gateways) ? new Loss(evidence, logEnd, isRefilled, rest) : this;
  }

  private static Loss ofWord(String word) {
    Evidence evidence = word.equals("new") ? Evidence.NEW : Evidence.OWN;
    return new Loss(evidence, 0, word.equals("refilled"), Set.of());
  }

  private String word() {
    return !isCertain() ? "new" : isRefilled ? "refilled" : "yes";
  }
}
