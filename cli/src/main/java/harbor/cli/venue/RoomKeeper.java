package harbor.cli.venue;

import harbor.cli.venue.plan.Plan;
import harbor.cli.venue.plan.PosterPlan;
import harbor.cli.venue.plan.RoomPlan;
import harbor.cli.venue.plan.Talk;
import harbor.matrix.view.Ids;
import harbor.matrix.view.Schedule;
import harbor.node.poster.PosterRules;
import harbor.room.Action;
import harbor.room.Refused;
import harbor.room.Room;
import harbor.room.event.Body;
import harbor.room.event.Body.Setting;
import harbor.room.event.EventId;
import harbor.room.event.JoinRule;
import harbor.room.event.PowerLevels;
import harbor.room.event.RoomEvent;
import harbor.room.graph.Placed;
import harbor.room.identity.UserId;
import harbor.room.wire.Malformed;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Signs just what has changed in a venue's file. The folder's own events are the record of what it
 * has applied, so an unchanged line never undoes what was done in the app.
 */
record RoomKeeper(VenueFolder venue, LiveVenue live, Allotment allotment, Consumer<String> notes) {

  /** Stands for that room, whatever it is called. No name in a venue file has a line break. */
  private static final String ANNOUNCEMENTS = "\n";

  /** Returns how many rooms are new. Nothing is kept before the venue is saved. */
  int follow(Plan whole) throws IOException, Refused {
    ProgrammeKeeper programme = new ProgrammeKeeper(venue, whole, notes);
    Map<EventId, Room> unlisted = new LinkedHashMap<>();
    for (Room room : venue.rooms())
      if (room.joinRule() == JoinRule.PUBLIC && !ProgrammeKeeper.holdsSchedule(room))
        unlisted.put(room.id(), room);
    Map<String, Room> known = claim(whole.rooms(), programme.successors(whole.rooms()), unlisted);
    Map<Talk, EventId> talks = new HashMap<>();
    List<Room> rooms = new ArrayList<>();
    for (RoomPlan plan : whole.rooms()) {
      try {
        Room room = known.containsKey(plan.name()) ? known.get(plan.name()) : create(plan);
        update(room, plan);
        if (plan.isAnnouncements()) describeVenue(room, whole);
        for (Talk each : plan.talks()) talks.put(each, room.id());
        rooms.add(room);
      } catch (Refused | Malformed e) {
        throw plan.place().mistake("this room cannot be made or changed: " + reasonFor(e));
      }
    }
    set(rooms.get(0), Schedule.POINTER, programme.publish(talks));
    describePoster(whole, rooms);
    unlisted.keySet().removeAll(programme.roomsOfUnreadableTalks());
    Set<EventId> hadTalks = programme.earlierRooms().keySet();
    for (Room room : unlisted.values()) {
      if (hadTalks.contains(room.id()) && !talks.isEmpty())
        suggestTopic(room, "No longer in the programme");
      notes.accept("The room '" + room.setting(Setting.NAME) + "' is not listed, but it stays.");
    }
    venue.events().forEach(live.history()::add);
    return rooms.size() - known.size();
  }

  /**
   * Takes the room of each plan out of the unclaimed ones: a listed one by its name first, and any
   * other by its talks.
   */
  private static Map<String, Room> claim(
      List<RoomPlan> plans, Map<String, EventId> byTalks, Map<EventId, Room> unclaimed) {
    Map<String, Room> claimed = new HashMap<>();
    Map<String, Room> byName = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
    for (Room room : unclaimed.values()) {
      boolean isAnnouncements = room.setting(Setting.ANNOUNCEMENTS) != null;
      byName.putIfAbsent(
          isAnnouncements ? ANNOUNCEMENTS : String.valueOf(room.setting(Setting.NAME)), room);
    }
    Consumer<RoomPlan> claimByName =
        plan -> {
          Room room = byName.get(plan.isAnnouncements() ? ANNOUNCEMENTS : plan.name());
          if (room != null)
            claimed.computeIfAbsent(plan.name(), none -> unclaimed.remove(room.id()));
        };
    plans.stream().filter(RoomPlan::isListed).forEach(claimByName);
    byTalks.forEach((name, id) -> claimed.computeIfAbsent(name, none -> unclaimed.remove(id)));
    plans.forEach(claimByName);
    return claimed;
  }

  /** Says where the app's name or topic is in force, and not the file's. */
  void noteWhatStays() {
    for (Room own : venue.rooms()) {
      for (String key : List.of(Setting.NAME, Setting.TOPIC)) {
        if (!wasSetInTheApp(own, key)) continue;
        notes.accept(
            "'%s' keeps the %s that was set in the app, until you change the file's."
                .formatted(own.setting(Setting.NAME), key));
      }
    }
  }

  private boolean wasSetInTheApp(Room own, String key) {
    Placed inForce = inForce(own, key);
    return inForce != null && !inForce.roomEvent().sender().isVenue();
  }

  /** Nobody wrote this topic, so it replaces none that somebody did. */
  private void suggestTopic(Room room, String topic) throws Refused {
    if (!wasSetInTheApp(room, Setting.TOPIC)) set(room, Setting.TOPIC, topic);
  }

  private @Nullable Placed inForce(Room own, String key) {
    Room room = live.history().room(own.id());
    return room == null ? null : room.settings().get(key);
  }

  private static String reasonFor(Exception failure) {
    return failure instanceof Refused refusal && refusal.reason() == Refused.Reason.ALLOWANCE_SPENT
        ? "the venue's folder has signed all that it may. Undo the change here, and make it in the app"
        : String.valueOf(failure.getMessage());
  }

  /** Everyone is in the announcements, so that is where the apps learn of the venue. */
  private void describeVenue(Room announcements, Plan plan) throws Refused {
    set(announcements, Setting.HOME, Objects.requireNonNullElse(plan.home(), ""));
    set(announcements, Setting.GATEWAYS, String.join(",", plan.gatewayHosts()));
    set(
        announcements,
        Setting.STAFF,
        String.join(",", venue.organisers().stream().map(UserId::toString).toList()));
    set(announcements, Setting.EVENT, plan.name());
    set(announcements, Setting.ADDRESS, Objects.toString(plan.address(), ""));
    for (Map.Entry<String, String> rule : plan.rules().entrySet())
      set(announcements, rule.getKey(), rule.getValue());
  }

  /** Its visitors land in the file's first room. */
  private void describePoster(Plan plan, List<Room> rooms) throws Refused {
    PosterPlan poster = plan.poster();
    Room announcements = rooms.get(0);
    set(announcements, PosterRules.WORD, poster == null ? "" : wordFor(poster, announcements));
    if (poster == null) return;
    set(announcements, PosterRules.CAP, Integer.toString(poster.cap()));
    set(announcements, PosterRules.RATE, Integer.toString(poster.rate()));
    set(announcements, PosterRules.ROOM, rooms.size() > 1 ? Ids.room(rooms.get(1).id()) : "");
  }

  /** A drawn word stays while the poster does. One that was ever left may have been voided. */
  private String wordFor(PosterPlan poster, Room announcements) {
    int earlierWords =
        (int)
            venue.events().stream()
                .filter(
                    each ->
                        each instanceof RoomEvent event
                            && event.body() instanceof Body.Setting setting
                            && setting.key().equals(PosterRules.WORD))
                .count();
    return IntStream.range(0, earlierWords)
        .mapToObj(draw -> poster.wordIn(venue.organiser(), draw))
        .filter(word -> word.equals(announcements.setting(PosterRules.WORD)))
        .findFirst()
        .orElse(poster.wordIn(venue.organiser(), earlierWords));
  }

  private Room create(RoomPlan plan) throws Refused {
    RoomKind kind = plan.isAnnouncements() ? RoomKind.ANNOUNCEMENTS : RoomKind.PUBLIC;
    return Objects.requireNonNull(
        venue.history().room(kind.create(venue, plan.name(), moderatorsOf(plan))));
  }

  private void update(Room room, RoomPlan plan) throws Refused {
    set(room, Setting.NAME, plan.name());
    if (plan.topic().isEmpty()) suggestTopic(room, plan.topicOfTalks());
    else set(room, Setting.TOPIC, plan.topic());
    List<UserId> moderators = moderatorsOf(plan);
    noteDifferences(room, moderators);
    List<UserId> newcomers = new ArrayList<>(moderators);
    newcomers.removeIf(user -> wasPromotedWithEarlierBadge(user, room));
    PowerLevels levels = RoomKind.raise(room.levels(), newcomers, RoomKind.MODERATOR_LEVEL);
    if (!levels.equals(room.levels())) {
      venue.act(room.id(), new Action.SetPower(levels));
      notes.accept("'" + plan.name() + "' has new levels.");
    }
  }

  /** Of those whom the file has once promoted. Only the app changes their levels again. */
  private void noteDifferences(Room own, List<UserId> listed) {
    Room room = Objects.requireNonNullElse(live.history().room(own.id()), own);
    String name = own.setting(Setting.NAME);
    for (UserId user : own.levels().users().keySet()) {
      if (own.levels().of(user) != RoomKind.MODERATOR_LEVEL) continue;
      boolean moderates = room.levels().of(user) >= RoomKind.MODERATOR_LEVEL;
      if (moderates == listed.contains(user)) continue;
      if (venue.revokedBadges().contains(user) || live.history().isBadgeRevoked(user)) continue;
      notes.accept(
          moderates
              ? user + " still moderates '" + name + "': demote them in the app."
              : user + " was demoted in '" + name + "', and only the app can promote them again.");
    }
  }

  /** That line of the file has been applied. What became of the level since is for a handover. */
  private boolean wasPromotedWithEarlierBadge(UserId user, Room room) {
    Replacement replacement = allotment.replacements().get(user);
    return replacement != null
        && replacement.earlier().stream()
            .filter(each -> each.role() == replacement.badge().role())
            .anyMatch(each -> room.levels().of(each.user()) == RoomKind.MODERATOR_LEVEL);
  }

  private void set(Room room, String key, String value) throws Refused {
    if (value.equals(Objects.requireNonNullElse(room.setting(key), ""))) return;
    // The room's order may run ahead of this machine's clock.
    Placed inForce = inForce(room, key);
    long timeMin = inForce == null ? 0 : inForce.time() + 1;
    venue.act(room.id(), new Action.Configure(key, value), timeMin);
  }

  private List<UserId> moderatorsOf(RoomPlan plan) {
    return plan.moderators().stream().map(allotment::userOf).toList();
  }
}
