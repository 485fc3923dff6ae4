package harbor.android;

import static org.assertj.core.api.Assertions.assertThat;

import harbor.node.link.badge.BadgeLink;
import org.junit.After;
import org.junit.Rule;
import org.junit.Test;
import org.junit.runner.RunWith;
import org.robolectric.RobolectricTestRunner;
import org.robolectric.annotation.Config;

@RunWith(RobolectricTestRunner.class)
@Config(shadows = FullDisk.class)
public class FullPhoneTest {
  @Rule public final Handset phone = new Handset();

  @After
  public void makeRoom() {
    FullDisk.full = false;
  }

  @Test
  public void refusesMessagesAndSaysWhyUntilThereIsRoom() {
    Caller ana = new Caller(phone.enrol());
    String room = ana.createRoom("Hall A");
    String before = ana.say(room, "before");
    String path = "v3/rooms/" + room + "/send/m.room.message/1";
    String body = "{\"msgtype\":\"m.text\",\"body\":\"after\"}";

    FullDisk.full = true;
    assertThat(ana.call("PUT", path, body).status()).isEqualTo(507);
    phone.await(
        () ->
            phone
                .status()
                .startsWith("1 message has not left this phone | The phone’s storage is full"));
    assertThat(ana.holds(room, before)).isTrue();

    makeRoom();
    phone.await(() -> !phone.status().contains("storage is full"));
    assertThat(ana.call("PUT", path, body).status()).isEqualTo(200);
  }

  @Test
  public void startsByItselfOnceThereIsRoomForAStore() {
    FullDisk.full = true;
    phone.app.offer(new BadgeLink(phone.ana, "", ""));
    NodeService.enrol(phone.app);
    assertThat(phone.awaitState(NodeState.Failed.class).failure()).isEqualTo(Failure.NO_ROOM);
    assertThat(phone.status()).startsWith("The phone’s storage is full");

    makeRoom();
    phone.pass(NodeService.RETRY_MILLIS);

    new Caller(phone.running()).createRoom("Hall A");
  }
}
