package harbor.matrix.feed;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import harbor.room.identity.UserId;
import org.junit.jupiter.api.Test;

class FeedTest {
  private final Feed feed = new Feed(3);

  private void add(int... users) {
    for (int user : users) feed.add(new FeedItem.Personal(new UserId(user)));
  }

  @Test
  void aTokenHoldsUntilTheFirstNewsAfterItIsDropped() {
    add(1, 2);
    String token = feed.token();
    add(3, 4, 5);
    assertThat(feed.from(requireNonNull(feed.positionOf(token))))
        .extracting(news -> ((FeedItem.Personal) news).user().number())
        .containsExactly(3, 4, 5);

    add(6);
    assertThat(feed.positionOf(token)).isNull();
  }

  @Test
  void aTokenOfAnotherRunOrOfTheFutureMeansNothing() {
    assertThat(feed.positionOf(new Feed(3).token())).isNull();
    assertThat(feed.positionOf(feed.token() + "1")).isNull();
  }
}
