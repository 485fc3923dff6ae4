package harbor.cli.venue;

import harbor.node.folder.PrivateFiles;
import harbor.room.identity.Badge;
import harbor.room.identity.Role;
import harbor.room.identity.UserId;
import harbor.room.wire.Flaw;
import harbor.room.wire.Limits;
import harbor.room.wire.Malformed;
import harbor.room.wire.WireReader;
import harbor.room.wire.WireWriter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Every badge that was ever issued. A badge's number is its place here. */
record Register(List<Entry> entries) {
  private static final int VERSION = 2;

  /**
   * @param holder whose it is in the organiser's files; empty if it was issued by hand
   * @param sheet the sheet that it is printed on, from 1; or 0
   */
  record Entry(UserId user, Role role, String name, String holder, int sheet) {
    static Entry byHand(UserId user, Role role, String name) {
      return new Entry(user, role, name, "", 0);
    }

    Entry {
      Limits.text(name, Badge.NAME_BYTES_MAX);
    }

    private static Entry read(WireReader in) {
      return new Entry(
          UserId.read(in),
          in.choice(Role.values()),
          in.text(in.varint()),
          in.text(in.varint()),
          in.varint());
    }

    void write(WireWriter out) {
      user.write(out);
      out.u8(role.ordinal()).sizedText(name).sizedText(holder).varint(sheet);
    }
  }

  static Register read(Path file) throws IOException {
    try {
      WireReader in = new WireReader(Files.readAllBytes(file));
      Malformed.unless(in.u8() == VERSION, Flaw.UNKNOWN_VERSION);
      Register register = new Register(in.list(Integer.MAX_VALUE, Entry::read));
      in.expectEnd();
      return register;
    } catch (Malformed e) {
      throw new IOException(file + " is damaged", e);
    }
  }

  void write(Path file) throws IOException {
    PrivateFiles.write(file, new WireWriter().u8(VERSION).list(entries, Entry::write).toBytes());
  }

  /** The number for a new badge, when so many are to be added before it. */
  UserId numberAfter(int others) {
    return new UserId(entries.size() + others);
  }

  int sheets() {
    return entries.stream().mapToInt(Entry::sheet).max().orElse(0);
  }

  Register with(List<Entry> more) {
    return new Register(Stream.concat(entries.stream(), more.stream()).toList());
  }

  /** With the keys by which their holders are now known, given by the earlier ones. */
  Register rekeyed(Map<String, String> keys) {
    return new Register(
        entries.stream()
            .map(
                each ->
                    new Entry(
                        each.user(),
                        each.role(),
                        each.name(),
                        keys.getOrDefault(each.holder(), each.holder()),
                        each.sheet()))
            .toList());
  }

  List<UserId> organisers() {
    return entries.stream().filter(each -> each.role() == Role.ORGANISER).map(Entry::user).toList();
  }
}
