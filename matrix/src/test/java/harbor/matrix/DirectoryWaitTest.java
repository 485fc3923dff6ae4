package harbor.matrix;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class DirectoryWaitTest {
  @Test
  @Timeout(300)
  void aPhoneAnswersAStockClientOnlyOnceItHasAskedOtherNodes() throws InterruptedException {
    try (Phone phone = new Phone(17, "Ana");
        Phone gateway = Phone.gateway(2)) {
      Cable.connect(phone.node(), gateway.node());
      while (phone.node().ask(replica -> replica.status().neighbours()).join() == 0)
        Thread.sleep(50);

      long askedAt = System.nanoTime();
      JsonNode rooms = phone.owner().get("/publicRooms");

      boolean hasWaitedItsTime = System.nanoTime() - askedAt > 14_000_000_000L;
      assertThat(!rooms.has("chat.harbor.searching") || hasWaitedItsTime).as("%s", rooms).isTrue();
    }
  }
}
