package harbor.node.link;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetAddress;
import java.net.UnknownHostException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class StrangersQueueTest {
  @Test
  void aFloodFromOneAddressDelaysAnotherByOneTask() throws UnknownHostException {
    List<Runnable> turns = new ArrayList<>();
    List<String> done = new ArrayList<>();
    StrangersQueue queue = new StrangersQueue(turns::add);
    for (int i = 0; i < 1_000; i++)
      queue.forCaller(InetAddress.getByName("192.0.2.1")).execute(() -> done.add("flood"));
    queue.forCaller(InetAddress.getByName("192.0.2.2")).execute(() -> done.add("guest"));

    turns.forEach(Runnable::run);

    assertThat(done).hasSize(1_001);
    assertThat(done.indexOf("guest")).isEqualTo(1);
  }
}
