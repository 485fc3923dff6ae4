package harbor.matrix.session;

import static java.util.Objects.requireNonNull;

import harbor.room.identity.DeviceId;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Makes records of hosted devices that a test cannot come by through the API. */
public final class GuestNotes {
  private GuestNotes() {}

  /** A later record that is whole, but from which no key can be derived. */
  public static String withSpoiltSalts(@Nullable String note) {
    return Guest.parse(requireNonNull(note))
        .withEach(each -> hosted(each, each.device(), "?").at(each.revision() + 1))
        .text();
  }

  /** With a second hosted device, whose key happens to have this id. */
  public static String withHosted(@Nullable String note, DeviceId id) {
    Guest guest = Guest.parse(requireNonNull(note));
    return guest.adding(hosted(guest.hosted().get(0).withoutSecrets(), id, "salt")).text();
  }

  private static Login hosted(Login login, DeviceId id, String salt) {
    HostedDevice device =
        new HostedDevice(salt, requireNonNull(login.hosted()).enrolment(), List.of(), false);
    return new Login(
        id, login.revision(), device, login.pepper(), login.tokens(), login.password());
  }
}
