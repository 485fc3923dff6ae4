package harbor.cli.venue;

import harbor.node.folder.DataFolder;
import harbor.node.folder.LagFile;
import harbor.room.identity.Role;
import java.io.IOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** Why a command may sign no cut from a node's data folder. */
enum HistoryDoubt {
  PHONE("is a phone, which may hold only its own rooms"),
  BEHIND("is still catching up, or cannot store, or has a home server that is behind or full"),
  ALONE("is in touch with no other node that is a server, or only with one that is behind"),
  STOPPED("is not running, or this is a copy of its folder");

  /** It follows "the node in DATA". */
  final String words;

  HistoryDoubt(String words) {
    this.words = words;
  }

  /**
   * Null if the node vouches for its store. Ask before the store is copied: a catch-up that ends
   * meanwhile must not vouch for the copy.
   */
  static @Nullable HistoryDoubt about(Path data) throws IOException {
    LagFile.Lag lag = LagFile.read(data);
    if (lag == LagFile.Lag.STOPPED) return STOPPED;
    Role role = DataFolder.deviceOf(data).enrolment().badge().role();
    if (role != Role.GATEWAY && role != Role.HOME) return PHONE;
    return lag == LagFile.Lag.LEVEL ? null : lag == LagFile.Lag.ALONE ? ALONE : BEHIND;
  }
}
