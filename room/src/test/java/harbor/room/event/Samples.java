package harbor.room.event;

import harbor.room.identity.PrintedBadge;
import harbor.room.identity.Role;
import harbor.room.identity.SigningKey;
import harbor.room.identity.UserId;
import harbor.room.identity.Venue;
import harbor.room.wire.WireReader;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One device's events of every kind, from fixed seeds. They are well formed, not all allowed. */
final class Samples {
  static final SigningKey ORGANISER = key(1);
  static final Venue VENUE = new Venue(ORGANISER.verifyingKey());
  static final PrintedBadge PRINTED = print(key(2));
  static final Device DEVICE = OldIdentities.enrol(PRINTED, key(3));
  static final long CLOCK = 1_800_000_000_000L;

  private static final UserId BEN = new UserId(7);

  /** The draft holds what the hints stand for. Only room events have one. */
  record Sample(String name, Event event, @Nullable Draft draft) {}

  private final List<Sample> samples = new ArrayList<>();
  private EventId room = EventId.VENUE;
  private @Nullable EventId last;
  private int sequence;
  private boolean isVersion2 = true;

  private Samples() {}

  static List<Sample> all() {
    Samples story = new Samples();
    story.inTheVenue();
    story.inARoom();
    story.inVersion3();
    return story.samples;
  }

  static byte[] bytesOf(String name) {
    return all().stream()
        .filter(each -> each.name.equals(name))
        .findAny()
        .orElseThrow()
        .event
        .bytes();
  }

  private void inTheVenue() {
    samples.add(new Sample("enrolment", DEVICE.enrolment(), null));
    Enrolment bare = OldIdentities.enrolment(PRINTED, DEVICE.key().verifyingKey(), null);
    samples.add(new Sample("enrolment with no encryption key", bare, null));
    EventId profile = add("profile", new Body.Profile("Ana 🌊"));
    add("home receipt", new Body.HomeReceipt(List.of(Long.MIN_VALUE, -1L, 0x0102030405060708L)));
    Event badge = OldIdentities.revocation(ORGANISER, BEN, null, Cut.KEEPS_NOTHING, CLOCK);
    Event device =
        OldIdentities.revocation(
            ORGANISER, DEVICE.user(), DEVICE.id(), Cut.at(List.of(profile)), CLOCK);
    samples.add(new Sample("revocation of a badge", badge, null));
    samples.add(new Sample("revocation of a device", device, null));
  }

  private void inARoom() {
    last = null;
    sequence = 0;
    room = add("create", new Body.Create(JoinRule.PUBLIC, PowerLevels.USUAL));
    add("setting", new Body.Setting(Body.Setting.NAME, "Hall B"));
    EventId message = add("message", new Body.Message("Hello"));
    EventId reply = add("reply", new Body.Message("Grüße, 世界"), message, Citations.INHERITED);
    EventId edit = add("edit", new Body.Edit(""), message, Citations.INHERITED);
    add("reaction", new Body.Reaction("👍"), reply, Citations.INHERITED);
    add("redaction", new Body.Redaction(), edit, Citations.INHERITED);

    Cut cut = Cut.at(List.of(message, reply));
    PowerLevels levels = PowerLevels.USUAL.with(BEN, -1).with(new UserId(2999), 1_000_000);
    EventId power = add("power levels", new Body.SetPower(levels, cut));
    List<UserId> kept = Stream.of(0, 1, 7, 300, Integer.MAX_VALUE).map(UserId::new).toList();
    EventId closing =
        add("closing", new Body.SetJoinRule(JoinRule.INVITE, null, kept, Cut.KEEPS_NOTHING));
    add("opening", new Body.SetJoinRule(JoinRule.PUBLIC, closing, List.of(), Cut.KEEPS_NOTHING));
    EventId invite =
        add("invite", new Body.SetMembership(Kind.INVITE, BEN, null, Cut.KEEPS_NOTHING));
    EventId kick = add("kick", new Body.SetMembership(Kind.KICK, BEN, invite, cut));
    EventId ban = add("ban", new Body.SetMembership(Kind.BAN, BEN, kick, cut));
    add("unban", new Body.SetMembership(Kind.UNBAN, BEN, ban, Cut.KEEPS_NOTHING));
    add("leave", new Body.Leave());
    EventId join = add("join", new Body.Join(closing));
    add("join under the first rule", new Body.Join(null));

    Citations cited = new Citations(power, join, Stream.of(ban, kick).sorted().toList());
    List<EventId> parents = List.of(id(0x80000000), id(0xffffffff), id(1));
    Body body = new Body.Message("!");
    sign(
        "every field",
        new Draft(
            room,
            Integer.MAX_VALUE,
            last,
            Event.CLOCK_MAX,
            WireReader.VARLONG_MAX,
            reply,
            cited,
            parents,
            body));
    add(
        "closing with a rejoin",
        new Body.SetJoinRule(JoinRule.INVITE, closing, kept, Cut.at(List.of(join))));
    add(
        "notice in a thread",
        new Body.Message(
            "Room is full",
            new MessageOptions(MessageOptions.Type.NOTICE, message, List.of(BEN), true)));
    add("ban with a reason", new Body.SetMembership(Kind.BAN, BEN, kick, cut, "Spam"));
    add("unknown kind", new Body.Opaque(31, ByteBuffer.wrap(new byte[] {-1, 0})));
    add(
        "power levels with those that they replace",
        new Body.SetPower(levels.with(BEN, 50), cut, levels));
    Body credit = new Body.Opaque(20, ByteBuffer.allocate(8).putLong(0, 1L << 32));
    sign(
        "time credit",
        new Draft(
            EventId.VENUE,
            0,
            null,
            CLOCK,
            1 - CLOCK,
            null,
            Citations.INHERITED,
            List.of(),
            credit));
  }

  private void inVersion3() {
    isVersion2 = false;
    room = EventId.VENUE;
    last = null;
    sequence = 0;
    EventId profile = add("3: profile", new Body.Profile("Ana 🌊"));
    add("3: rules", new Body.Rules(3));
    add("3: retire", new Body.Retire(BEN, Revocation.Reason.LOST, Cut.at(List.of(profile))));
    last = null;
    sequence = 0;
    room = add("3: create", new Body.Create(JoinRule.PUBLIC, PowerLevels.USUAL));
    EventId join = add("3: join", new Body.Join(null));

    Citations basis = new Citations(null, join, List.of());
    last = null;
    sequence = 0;
    EventId first = addTalk("3: first message", new Body.Message("Hello"), null, basis);
    EventId reply = addTalk("3: reply", new Body.Message("Grüße, 世界"), first, basis);
    MessageOptions inThread = new MessageOptions(MessageOptions.Type.TEXT, first, List.of(), false);
    addTalk("3: message in a thread", new Body.Message("Yes", inThread), null, basis);
    MessageOptions notice =
        new MessageOptions(MessageOptions.Type.NOTICE, first, List.of(BEN), true);
    addTalk("3: notice in a thread", new Body.Message("Room is full", notice), reply, basis);
    EventId edit = addTalk("3: edit", new Body.Edit(""), first, basis);
    addTalk("3: reaction", new Body.Reaction("👍"), reply, basis);
    addTalk("3: redaction", new Body.Redaction("Typo"), edit, basis);
    Body keep = new Body.Keep(Stream.of(first, reply).sorted().toList());
    addTalk("3: moderator's keep", keep, null, basis);
    addTalk("3: server's keep", keep, null, Citations.INHERITED);
    sign(
        "3: talk with every field",
        new Draft(
            room,
            256,
            last,
            Event.CLOCK_MAX,
            WireReader.VARLONG_MAX,
            reply,
            new Citations(room, join, List.of(edit)),
            List.of(id(0x80000000), id(0xffffffff), id(1)),
            new Body.Message("!", notice),
            Long.MAX_VALUE >> 16));

    last = join;
    sequence = 2;
    Cut cut = Cut.at(List.of(join), List.of(first, reply));
    add("3: ban", new Body.SetMembership(Kind.BAN, BEN, null, cut, "Spam"));
    add("3: unban", new Body.SetMembership(Kind.UNBAN, BEN, null, Cut.KEEPS_NOTHING));
    add(
        "3: power levels",
        new Body.SetPower(PowerLevels.USUAL.with(BEN, -1), cut, PowerLevels.USUAL));
    add("3: closing", new Body.SetJoinRule(JoinRule.INVITE, null, List.of(BEN), cut));
    add("3: unknown kind", new Body.Opaque(31, ByteBuffer.wrap(new byte[] {-1, 0})));
  }

  private EventId addTalk(String name, Body body, @Nullable EventId target, Citations cited) {
    Draft draft =
        new Draft(room, sequence, last, CLOCK + 60_000L * sequence, target, cited, List.of(), body);
    return sign(name, draft.withLinkAge(sequence == 0 ? 0 : 60_000));
  }

  private EventId add(String name, Body body) {
    return add(name, body, null, Citations.INHERITED);
  }

  private EventId add(String name, Body body, @Nullable EventId target, Citations cited) {
    return sign(
        name, new Draft(room, sequence, last, CLOCK + sequence, target, cited, List.of(), body));
  }

  private EventId sign(String name, Draft draft) {
    RoomEvent event = isVersion2 ? Version2.sign(DEVICE, draft) : DEVICE.sign(draft);
    samples.add(new Sample(name, event, draft));
    sequence++;
    last = event.id();
    return event.id();
  }

  /** An id that is its hint, and then zeros. */
  static EventId id(int hint) {
    return new EventId((long) hint << 32, 0, 0);
  }

  private static PrintedBadge print(SigningKey secret) {
    return OldIdentities.badge(ORGANISER, new UserId(300), Role.ATTENDEE, "Ana", secret);
  }

  static SigningKey key(int filler) {
    byte[] seed = new byte[SigningKey.SEED_BYTES];
    Arrays.fill(seed, (byte) filler);
    return new SigningKey(seed);
  }
}
