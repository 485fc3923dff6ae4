package harbor.node.link.bluetooth;

import static org.assertj.core.api.Assertions.assertThat;

import harbor.node.link.Damage;
import harbor.node.link.bluetooth.Bench.Pipe;
import harbor.sync.link.Rooms;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** Strangers call, advertise and say anything, and the radio reports it in any order. */
class FuzzTest {
  private final Random random = new Random(Damage.SEED);

  @Test
  void nothingThrowsOrExceedsABoundAndTheNodeHearsOnlyOfItsPeers() {
    int framesHeard = 0;
    int mostNeighbours = 0;
    for (int round = 0; round < 200 * Damage.TIMES; round++) {
      Bench bench = new Bench(true);
      for (int step = 0; step < 1_000; step++) {
        act(bench);
        assertThat(bench.held().size()).isLessThanOrEqualTo(Neighbourhood.CONNECTIONS_MAX);
        mostNeighbours = Math.max(mostNeighbours, bench.bluetooth.neighbours());
      }
      bench.pass(60_000);
      assertThat(bench.held()).as("once all have fallen silent").isEmpty();
      framesHeard += framesIn(bench.inbox.unread());
    }
    assertThat(mostNeighbours).isEqualTo(PeerSelector.NEIGHBOURS_MAX);
    assertThat(framesHeard).as("what got past the greeting").isGreaterThan(2_000);
  }

  private void act(Bench bench) {
    List<Pipe> pipes = random.nextInt(8) == 0 ? bench.pipes : bench.held();
    if (pipes.isEmpty() || random.nextInt(8) == 0) {
      bench.call();
      return;
    }
    Pipe pipe = pipes.get(random.nextInt(pipes.size()));
    int phone = random.nextInt(30) == 0 ? bench.presence().phone() : bench.pipes.indexOf(pipe) % 12;
    Presence presence =
        new Presence(
            phone,
            random.nextInt(),
            (short) random.nextInt(),
            random.nextBoolean(),
            random.nextInt(4),
            random.nextInt(16));
    Radio.Listener reports = bench.reports();
    switch (random.nextInt(10)) {
      case 0, 1, 2 -> {
        Greeting greeting = new Greeting(presence, random.nextBoolean(), random.nextBoolean());
        receiveInTwo(reports, pipe, perhapsDamaged(Bench.framed(greeting)));
      }
      case 3, 4 -> receiveInTwo(reports, pipe, perhapsDamaged(framed()));
      case 5 -> {
        byte[] advert =
            Bench.CODEC.encode(Advert.of(presence, (byte) 0, Advert.State.LEVEL, someRooms(2)));
        reports.sighted(new Bench.At(phone), perhapsDamaged(advert), random.nextInt());
      }
      case 6 -> bench.unicast.send(random.nextInt(bench.pipes.size()), framed());
      case 7 -> bench.pass(random.nextInt(1_000));
      case 8 -> pipe.drain();
      default -> mishap(bench, pipe);
    }
  }

  private void mishap(Bench bench, Pipe pipe) {
    Radio.Listener reports = bench.reports();
    switch (random.nextInt(30)) {
      case 0 -> reports.switchedOn(true);
      case 1, 2, 3 -> reports.closed(pipe);
      case 4, 5 ->
          bench.unicast.setRooms(
              new Rooms(someRooms(12), someRooms(2), someRooms(12), someRooms(12), true));
      case 6 -> bench.unicast.rejectHolder(random.nextInt(bench.pipes.size()), random.nextInt(12));
      default -> {
        if (!pipe.closed) pipe.answer();
      }
    }
  }

  private List<Integer> someRooms(int countMax) {
    return random.ints(random.nextInt(countMax + 1), 0, 12).boxed().toList();
  }

  private void receiveInTwo(Radio.Listener reports, Pipe pipe, byte[] bytes) {
    int cut = random.nextInt(bytes.length + 1);
    reports.received(pipe, Arrays.copyOf(bytes, cut));
    reports.received(pipe, Arrays.copyOfRange(bytes, cut, bytes.length));
  }

  private byte[] framed() {
    byte[] bytes = new byte[2 + random.nextInt(Framer.FRAME_MAX)];
    random.nextBytes(bytes);
    bytes[0] = (byte) (bytes.length - 1);
    return bytes;
  }

  private byte[] perhapsDamaged(byte[] sound) {
    return random.nextInt(8) == 0 ? Damage.to(sound, random) : sound;
  }

  /** Each peer comes once, is heard only until it leaves, and leaves. */
  private static int framesIn(List<String> news) {
    Set<String> known = new HashSet<>();
    Set<String> present = new HashSet<>();
    int frames = 0;
    for (String each : news) {
      String peer = each.split("[ :]", 2)[0];
      if (each.equals(peer + " came")) assertThat(known.add(peer) && present.add(peer)).isTrue();
      else if (each.equals(peer + " left")) assertThat(present.remove(peer)).isTrue();
      else {
        assertThat(present).contains(peer);
        assertThat(each.length()).isLessThanOrEqualTo(peer.length() + 2 + Framer.FRAME_MAX);
        frames++;
      }
    }
    assertThat(present).isEmpty();
    return frames;
  }
}
