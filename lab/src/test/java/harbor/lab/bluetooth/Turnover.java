package harbor.lab.bluetooth;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;

/** Every 6 s one phone vanishes from a hall and another comes, and this watches how they fare. */
final class Turnover {
  final Sample secondsToGetIn = new Sample();
  final Sample secondsToCatchUp = new Sample();

  /** In which any phone that had got in was outside the largest mesh. */
  int secondsSplit;

  private final Crowd crowd;
  private final List<Phone> outside = new ArrayList<>();
  private final List<Phone> behind = new ArrayList<>();

  Turnover(Crowd crowd) {
    this.crowd = crowd;
  }

  void run(int seconds) {
    for (int second = 0; second < seconds; second++) {
      if (second % 6 == 0) swap();
      crowd.pass(1);
      Set<Phone> mesh = crowd.mesh();
      note(outside, mesh::contains, secondsToGetIn);
      note(behind, crowd::hasCaughtUp, secondsToCatchUp);
      if (mesh.size() + outside.size() < crowd.present().size()) secondsSplit++;
    }
    // Those who still wait count with what they have waited.
    note(outside, each -> true, secondsToGetIn);
    note(behind, each -> true, secondsToCatchUp);
  }

  private void swap() {
    Phone newcomer = crowd.any(crowd.away());
    Phone leaver = crowd.any(crowd.present());
    note(outside, leaver::equals, secondsToGetIn);
    note(behind, leaver::equals, secondsToCatchUp);
    crowd.leave(leaver);
    crowd.arrive(newcomer);
    outside.add(newcomer);
    behind.add(newcomer);
  }

  private void note(List<Phone> waiting, Predicate<Phone> isDone, Sample waits) {
    for (Phone each : List.copyOf(waiting))
      if (isDone.test(each) && waiting.remove(each)) waits.add(crowd.secondsHere(each));
  }
}
