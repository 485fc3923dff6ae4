package harbor.node.link.bluetooth;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SightingsTest {
  private static final Radio.Address ADDRESS = new Radio.Address() {};

  @ParameterizedTest
  @ValueSource(ints = {3, 100, 200, 1_000})
  void agreesWithTwoPlainListsInACrowdOf(int phones) {
    Random random = new Random(phones);
    Sightings sightings = new Sightings();
    List<Sighting> inSight = new ArrayList<>();
    List<Sighting> lately = new ArrayList<>();
    long clock = 0;
    for (int step = 0; step < 5_000; step++) {
      clock += random.nextInt(random.nextInt(400) == 0 ? 250_000 : 50);
      long now = clock;
      if (random.nextInt(10) == 0) {
        sightings.forgetOld(now);
        inSight.removeIf(each -> now - each.atMillis() >= Sightings.IN_SIGHT_MILLIS);
        lately.removeIf(each -> now - each.atMillis() >= Sightings.LATELY_MILLIS);
      } else {
        Presence presence = new Presence(random.nextInt(phones), 0, (short) 0, true, 0, 0);
        Sighting sighting =
            new Sighting(ADDRESS, new Advert(presence, (byte) 0, Advert.State.LEVEL, 0), -60, now);
        sightings.add(sighting);
        add(inSight, sighting, Sightings.IN_SIGHT_MAX);
        add(lately, sighting, Sightings.LATELY_MAX);
      }
      assertThat(sightings.inSight()).isEqualTo(inSight);
      assertThat(sightings.countLately()).isEqualTo(lately.size());
    }
  }

  private static void add(List<Sighting> list, Sighting sighting, int sizeMax) {
    list.removeIf(each -> each.presence().phone() == sighting.presence().phone());
    list.add(sighting);
    if (list.size() > sizeMax) list.remove(0);
  }
}
