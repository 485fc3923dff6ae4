package harbor.sync;

import harbor.sync.frame.Item;
import harbor.sync.lane.Neighbour;
import org.jspecify.annotations.Nullable;

/** The exchanges about times and badges. Each is null until the node has set it up. */
final class Exchanges {
  @Nullable TimeExchange timeExchange;
  @Nullable RoomTimeExchange roomTimeExchange;
  @Nullable RoomTimePoll roomTimePoll;
  @Nullable BadgeCheck badgeCheck;
  final SideChannel side;

  Exchanges(SideChannel side) {
    this.side = side;
  }

  /** For every frame. */
  void heard(Neighbour from) {
    if (timeExchange != null) timeExchange.heard(from);
    if (roomTimeExchange != null) roomTimeExchange.heard(from);
    if (roomTimePoll != null) roomTimePoll.heardFrame();
  }

  void heard(Item item, Neighbour from) {
    if (item instanceof Item.TimeQuery query && timeExchange != null) {
      timeExchange.heard(query, from);
    } else if (item instanceof Item.TimeAnswer answer && timeExchange != null) {
      timeExchange.heard(answer, from);
    } else if (item instanceof Item.VoteQuery query && timeExchange != null) {
      timeExchange.poll.heard(query, from);
    } else if (item instanceof Item.Vote vote && timeExchange != null) {
      timeExchange.heard(vote);
      if (badgeCheck != null) badgeCheck.heard(vote, from);
    } else if (item instanceof Item.RoomTime time && roomTimeExchange != null) {
      roomTimeExchange.heard(time, from);
    } else if (item instanceof Item.RoomTimeQuery query && roomTimePoll != null) {
      roomTimePoll.heard(query, from);
    } else if (item instanceof Item.RoomTimeAnswer answer && roomTimePoll != null) {
      roomTimePoll.heard(answer, from);
    }
  }

  void overheard(Item item, Neighbour from) {
    if (item instanceof Item.TimeQuery && timeExchange != null) {
      timeExchange.overheardQuery(from.lane);
    } else if (item instanceof Item.TimeAnswer answer && timeExchange != null) {
      timeExchange.overheard(answer, from.lane);
    } else if (item instanceof Item.Vote && timeExchange != null) {
      timeExchange.overheardVote();
    }
  }
}
