package harbor.cli.venue;

import harbor.node.folder.Bundle;
import harbor.node.folder.DeviceFile;
import harbor.node.folder.FolderLock;
import harbor.node.folder.PrivateFiles;
import harbor.room.Action;
import harbor.room.History;
import harbor.room.Refused;
import harbor.room.Room;
import harbor.room.event.Cut;
import harbor.room.event.Device;
import harbor.room.event.Enrolment;
import harbor.room.event.Event;
import harbor.room.event.EventId;
import harbor.room.event.Kind;
import harbor.room.event.Notary;
import harbor.room.event.Revocation;
import harbor.room.graph.MemoryEventStore;
import harbor.room.identity.FrameKey;
import harbor.room.identity.PrintedBadge;
import harbor.room.identity.Role;
import harbor.room.identity.SigningKey;
import harbor.room.identity.UserId;
import harbor.room.identity.Venue;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.function.Predicate;

/**
 * The organiser's folder: the venue's key, the register of badges, and all the events made here.
 * Rooms are created by the {@link Founders}, whose keys never leave this folder, so nobody can fork
 * their chains.
 */
final class VenueFolder implements Closeable {
  static final UserId FOUNDER = new UserId(0);
  static final String USUAL_FOUNDER_NAME = "Organiser";
  private static final String ORGANISER_KEY = "keys/organiser";
  private static final String DEVICE = "keys/device";
  private static final String REGISTER = "register";
  private static final String DESKS = "desks";
  private static final String EVENTS = "venue.events";

  private final Path path;
  private final FolderLock lock;
  private final Device device;
  private final SigningKey organiser;
  private final List<Event> events;
  private final Set<EventId> newRooms = new HashSet<>();
  private final MemoryEventStore store = new MemoryEventStore();
  private final History history;
  private final DeskRanges desks;
  private Register register;

  static boolean exists(Path path) {
    return Files.exists(path.resolve(EVENTS));
  }

  /** A server's set-up folder has the events too, but never this. */
  static boolean hasRegister(Path path) {
    return exists(path) && Files.exists(path.resolve(REGISTER));
  }

  /** The events are written last. Until then, running this again finishes the work. */
  static void create(Path path, String name) throws IOException {
    try (FolderLock unused = new FolderLock(path)) {
      if (exists(path)) throw new IOException(path + " already holds a venue");
      Path register = path.resolve(REGISTER);
      if (Files.exists(register) && Register.read(register).entries().size() > 1) {
        throw new IOException(path + " has lost its " + EVENTS + ": put back the newest copy");
      }
      Random random = new SecureRandom();
      if (!Files.exists(path.resolve(ORGANISER_KEY))) {
        PrivateFiles.write(path.resolve(ORGANISER_KEY), SigningKey.generate(random).seed());
      }
      Register.Entry founder = Register.Entry.byHand(FOUNDER, Role.ORGANISER, name);
      SigningKey key = readKey(path);
      PrintedBadge badge = new Mint(key, FrameKey.of(key)).badge(founder);
      Device device = Device.enrol(badge, SigningKey.generate(random));
      DeviceFile.write(path.resolve(DEVICE), device);
      new Register(List.of(founder)).write(register);
      new Bundle(device.venue(), List.of(device.enrolment())).write(path.resolve(EVENTS));
    }
  }

  private static SigningKey readKey(Path path) throws IOException {
    byte[] seed = PrivateFiles.readSecret(path.resolve(ORGANISER_KEY));
    return new SigningKey(Arrays.copyOf(seed, SigningKey.SEED_BYTES));
  }

  VenueFolder(Path path) throws IOException {
    if (!exists(path)) {
      throw new IOException(path + " holds no venue: make one with 'harbor venue make'");
    }
    this.path = path;
    lock = new FolderLock(path);
    try {
      device = DeviceFile.read(path.resolve(DEVICE));
      organiser = readKey(path);
      if (!organiser.verifyingKey().equals(venue().key())) {
        throw new IOException("the key file " + path.resolve(ORGANISER_KEY) + " is damaged");
      }
      register = Register.read(path.resolve(REGISTER));
      desks = DeskRanges.read(path.resolve(DESKS));
      events = new ArrayList<>(Bundle.read(eventsFile()).events());
    } catch (IOException e) {
      lock.close();
      throw e;
    }
    history = new History(venue(), store, Notary.PLAIN, new History.Observer() {});
    events().forEach(history::add);
  }

  private static boolean isMadeHere(Event event) {
    UserId author = event.author();
    return author == null || author.isVenue();
  }

  Venue venue() {
    return device.venue();
  }

  SigningKey organiser() {
    return organiser;
  }

  Register register() {
    return register;
  }

  DeskRanges desks() {
    return desks;
  }

  /** Of a desk's numbers, this folder cannot know which are in use. */
  void requireIssued(UserId user) throws IOException {
    if (user.number() >= register.entries().size() && !desks.contain(user))
      throw new IOException("there is no badge " + user);
  }

  void requireNotEnded() throws IOException {
    if (history.end() != null)
      throw new IOException(
          "the event of " + path + " has ended, so no badge of it works: name a new folder");
  }

  /** Those that were made here, and not the ones that it only {@link #carry carries}. */
  List<Event> events() {
    return events.stream().filter(VenueFolder::isMadeHere).toList();
  }

  History history() {
    return history;
  }

  Path eventsFile() {
    return path.resolve(EVENTS);
  }

  Mint mint() {
    // A venue from before there were frame keys has badges without one, so it must do without.
    return new Mint(organiser, device.frameKey());
  }

  /** Those whose badges are valid, besides the founder. */
  List<UserId> organisers() {
    List<UserId> organisers = new ArrayList<>(register.organisers());
    organisers.remove(FOUNDER);
    organisers.removeAll(revokedBadges());
    return organisers;
  }

  Set<UserId> revokedBadges() {
    Set<UserId> revoked = new HashSet<>();
    for (Event event : events) {
      if (event instanceof Revocation each && each.device() == null) revoked.addAll(each.users());
    }
    return revoked;
  }

  /** Whether a revocation of this badge went by a node's history. */
  boolean wasRevokedByHistory(Register.Entry badge) {
    return events.stream()
        .anyMatch(
            event ->
                event instanceof Revocation each
                    && each.coversBadge(badge.user())
                    && (each.reason() == Revocation.Reason.LOST
                        || !each.cut().equals(Cut.KEEPS_NOTHING)));
  }

  /** The gateways and the home server whose badges are valid. */
  List<Register.Entry> servers() {
    Set<UserId> revoked = revokedBadges();
    return register.entries().stream()
        .filter(each -> each.role() == Role.GATEWAY || each.role() == Role.HOME)
        .filter(each -> !revoked.contains(each.user()))
        .toList();
  }

  /** As the founder made them: this folder hears nothing of what happens in them. */
  List<Room> rooms() {
    return events().stream()
        .filter(event -> event.kind() == Kind.CREATE)
        .map(event -> Objects.requireNonNull(history.room(event.id())))
        .toList();
  }

  void rekey(Map<String, String> keys) {
    register = register.rekeyed(keys);
  }

  /** No badge may be handed out before {@link #save}, or a crash could reuse its number. */
  void enter(List<Register.Entry> entries) {
    register = register.with(entries);
  }

  /**
   * As a founder. Nothing is kept before {@link #save}. What sets up a new room comes first in it
   * anyway, so it is not ordered by this machine's clock, which nobody has checked.
   */
  EventId act(EventId room, Action action) throws Refused {
    return act(room, action, 0);
  }

  /** The same, no earlier in the room's order than this. */
  EventId act(EventId room, Action action, long timeMin) throws Refused {
    long now = System.currentTimeMillis();
    long time = newRooms.contains(room) ? timeMin : Math.max(timeMin, now);
    Device signer = new Founders(device, mint(), history, this::keep).signerIn(room);
    Event event = history.compose(signer, room, action, now, time, null);
    if (event.kind() == Kind.CREATE) newRooms.add(event.id());
    keep(event);
    return event.id();
  }

  private void keep(Event event) {
    history.add(event);
    events.add(event);
  }

  /** For an event that the folder's own chains and rooms do not build on. */
  void add(Event event) {
    events.add(event);
  }

  boolean hasEnrolmentOf(UserId user) {
    return events.stream()
        .anyMatch(each -> each instanceof Enrolment && user.equals(each.author()));
  }

  /** Another device of badge 0, whose key is not kept. */
  Device newFounderDevice() {
    PrintedBadge badge = mint().badge(register.entries().get(FOUNDER.number()));
    return Device.enrol(badge, SigningKey.generate(new SecureRandom()));
  }

  /** Puts other people's events into the file, for the nodes that import it. */
  void carry(List<Event> needed) {
    Set<Event> held = new HashSet<>(events);
    for (Event event : needed) if (!isMadeHere(event) && held.add(event)) events.add(event);
  }

  void dropCarried(Predicate<Event> unwanted) {
    events.removeIf(event -> !isMadeHere(event) && unwanted.test(event));
  }

  /** The register goes first, since events may name its badges. */
  void save() throws IOException {
    if (register.entries().size() > desks.lowest())
      throw new IOException(
          "a venue has "
              + UserId.RESERVED_FROM
              + " badges at most, and desks and the poster have taken "
              + (UserId.RESERVED_FROM - desks.lowest()));
    register.write(path.resolve(REGISTER));
    desks.write(path.resolve(DESKS));
    Bundle bundle = new Bundle(venue(), events);
    bundle.write(eventsFile());
    // A server that runs in its set-up folder imports the copy there.
    for (Path setup : KnownNodes.entriesOf(path.resolve("setup")))
      if (exists(setup)) bundle.write(setup.resolve(EVENTS));
  }

  @Override
  public void close() throws IOException {
    lock.close();
  }
}
