package harbor.room.story;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import harbor.room.Action;
import harbor.room.Refused;
import harbor.room.event.Body;
import harbor.room.event.Citations;
import harbor.room.event.Draft;
import harbor.room.event.EventId;
import harbor.room.event.Version2;
import java.util.List;
import org.junit.jupiter.api.Test;

class SettingsTest extends Story {
  private static Action topic(String value) {
    return new Action.Configure("topic", value);
  }

  @Test
  void aLateBanThatReordersTwoPromotionsBringsNoReplacedTopicBack() throws Refused {
    hall.setLevel(ana, ben, 100);
    Site east = hall.split();
    east.setLevel(admin, cy, 50);
    east.act(admin, topic("Old"));
    hall.setLevel(ben, stranger, 50);
    Site creators = hall.split();
    hall.meet(east);
    hall.act(ben, topic("New"));
    creators.act(ana, new Action.Ban(mod.user()));

    hall.meet(creators);

    assertThat(hall.room.setting("topic")).isEqualTo("New");
  }

  @Test
  void theLaterOfTwoWinsWhateverLevelsTheyKnew() throws Refused {
    Site apart = hall.split();
    hall.setLevel(ana, ben, 50);
    hall.act(ben, topic("Earlier"));
    apart.act(mod, topic("Later"));

    hall.meet(apart);

    assertThat(hall.room.setting("topic")).isEqualTo("Later");
  }

  @Test
  void whoeverHasSeenASettingReplacesItWhateverTheClocksSay() throws Refused {
    hall.actAt(conference.nowMillis() + 86_400_000, admin, topic("Fast"));

    hall.actAt(0, mod, topic("Slow"));

    assertThat(hall.room.setting("topic")).isEqualTo("Slow");
  }

  @Test
  void oldOnesKeepTheirOrderAndAnyNewOneBeatsThem() throws Refused {
    Site apart = hall.split();
    apart.act(admin, topic("New"));
    EventId laterLevels = hall.setLevel(ana, ben, 50).id();
    setOldTopic("Later levels", laterLevels);
    setOldTopic("Later time", hall.roomId);
    assertThat(hall.room.setting("topic")).isEqualTo("Later levels");

    hall.meet(apart);

    assertThat(hall.room.setting("topic")).isEqualTo("New");
  }

  private void setOldTopic(String value, EventId power) {
    EventId join = requireNonNull(hall.room.member(mod.user())).since().id();
    Citations cited = new Citations(power, join, List.of());
    Body body = new Body.Setting("topic", value);
    long clock = conference.nowMillis();
    hall.add(
        Version2.sign(mod, new Draft(hall.roomId, 0, null, clock, null, cited, List.of(), body)));
  }
}
