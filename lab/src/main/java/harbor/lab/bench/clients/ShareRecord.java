package harbor.lab.bench.clients;

import java.util.List;
import java.util.Map;

/**
 * What one share's people saw, as it is written to a file.
 *
 * @param messages all those of the timetable, by their serials
 * @param histories by node and room. A node that did not answer is left out
 */
record ShareRecord(
    int share,
    List<Figures> stages,
    List<Sighting> messages,
    Map<String, Map<String, RoomHistory>> histories,
    Map<String, Integer> faults) {

  /**
   * @param times histograms, by what was timed
   */
  record Figures(Map<String, Map<Integer, Long>> times, Map<String, Integer> counts) {}

  /**
   * @param fate unanswered, unless its sender is in this share
   * @param order empty unless someone here has read it
   * @param lacking how many members of its room have not
   */
  record Sighting(Ledger.Fate fate, String order, int lacking) {}

  /**
   * @param talkDigest of the ids of its messages, in their order
   */
  record RoomHistory(int messages, String talkDigest, int members, String stateDigest) {}
}
