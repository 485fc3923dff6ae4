package harbor.lab.bench;

import harbor.lab.air.Air;
import harbor.lab.bench.Conference.Session;
import harbor.lab.scenario.Scenario;
import harbor.lab.time.Agenda;
import harbor.lab.time.Micros;
import harbor.node.commit.Request;
import harbor.node.partial.Gap;
import harbor.node.signing.Answer;
import harbor.node.store.MemoryStore;
import harbor.room.Action;
import harbor.room.History;
import harbor.room.Refused;
import harbor.room.Room;
import harbor.room.event.Body;
import harbor.room.event.Device;
import harbor.room.event.EventId;
import harbor.room.event.RoomEvent;
import harbor.room.graph.Placed;
import harbor.room.identity.UserId;
import harbor.sync.link.Link;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A phone is switched on beside one that holds all the {@link Past}, in virtual time. They have one
 * Bluetooth link or a row of them, and nobody else talks.
 */
final class Visit {
  private static final int LINK_KBIT = 100;
  private static final int PATIENCE_LINK_TIMES = 5;
  private static final long WARM_UP_MICROS = 180 * Micros.SECOND;
  private static final long LOOK_MICROS = Micros.SECOND / 10;

  /** As the app does, when the node does not know a room yet or is catching up. */
  private static final long RETRY_MICROS = 2 * Micros.SECOND;

  /** After the past, which began at the start of 1,800,000,000 s. */
  private static final long WALL_AT_ZERO_MILLIS = 1_800_300_000_000L;

  final Phone resident;
  final Phone visitor;
  private final Agenda agenda = new Agenda(-WARM_UP_MICROS);
  private final double patienceSeconds;
  private final Past past;

  /** By room that the visitor is in, its events from the first that has yet to come. */
  private final Map<EventId, Deque<EventId>> owed = new LinkedHashMap<>();

  private int joining;
  private int looksSeemingWhole;

  /**
   * @param strangers how many stand in a row between the two, each in range only of the next
   * @param burst the mean length of a run of lost frames; 0 if losses are independent
   */
  record Hall(Link.Mode mode, int strangers, int burst) {}

  Visit(Past past, Device device, MemoryStore disk, Link.Mode mode, int seed) {
    this(past, device, disk, new Hall(mode, 0, 0), seed);
  }

  Visit(Past past, Device device, MemoryStore disk, Hall hall, int seed) {
    this.past = past;
    this.patienceSeconds = PATIENCE_LINK_TIMES * linkSeconds(past.store.heldBytes());
    Random seeds = new Random(seed);
    Air air = new Air(row(hall), agenda, new SplittableRandom(seed));
    resident = phone(past.resident, past.store.copy(), seeds);
    resident.switchOn(air.station("p0"));
    for (int i = 0; i < hall.strangers(); i++)
      phone(past.strangers.get(i), new MemoryStore(), seeds).switchOn(air.station("p" + (i + 1)));
    agenda.runUntil(0);
    visitor = phone(device, disk, seeds);
    visitor.switchOn(air.station("p" + (hall.strangers() + 1)));
    for (Session room : past.rooms) if (room.members().contains(device)) owe(room.id());
  }

  private void owe(EventId room) {
    owed.computeIfAbsent(room, same -> new ArrayDeque<>(past.allOf(List.of(room))));
  }

  static double linkSeconds(long bytes) {
    return bytes * 8.0 / (LINK_KBIT * 1_000);
  }

  private Phone phone(Device device, MemoryStore store, Random seeds) {
    return new Phone(device, store, agenda, WALL_AT_ZERO_MILLIS, new Random(seeds.nextLong()));
  }

  private static Scenario row(Hall hall) {
    List<String> nodes = new ArrayList<>();
    List<String> pairs = new ArrayList<>();
    for (int i = 0; i < hall.strangers() + 2; i++) {
      nodes.add("{\"id\": \"p%d\", \"role\": \"phone\"}".formatted(i));
      if (i > 0) pairs.add("[\"p%d\", \"p%d\"]".formatted(i - 1, i));
    }
    List<String> names = IntStream.range(0, nodes.size()).mapToObj("\"p%d\""::formatted).toList();
    return Scenario.parse(
        """
        {"name": "newcomer", "seed": 1, "duration_s": 1, "rooms": [], "steps": [], "nodes": %s,
         "cells": [{"id": "hall", "kind": "bluetooth", "mode": "%s", "nodes": %s, "pairs": %s,
                    "channel_kbit": 1000, "link_kbit": %d, "rtt_ms": 2000, "loss": 0.1, "mtu": 244,
                    "burst": %d}]}
        """
            .formatted(
                nodes,
                hall.mode().name().toLowerCase(Locale.ROOT),
                names,
                pairs,
                LINK_KBIT,
                hall.burst()));
  }

  /** The seconds since the visitor's start. They are infinite once its patience has run out. */
  double seconds() {
    return agenda.nowSeconds() < patienceSeconds ? agenda.nowSeconds() : Double.POSITIVE_INFINITY;
  }

  /** How long it lacked some of its rooms, and yet did not say that it was catching up. */
  double secondsSeemingWhole() {
    return Micros.toSeconds(looksSeemingWhole * LOOK_MICROS);
  }

  /** Onboarding: looks in the directory for the room that everyone joins. */
  @Nullable EventId findPlenary() {
    await(RETRY_MICROS, () -> plenary() != null);
    return plenary();
  }

  private @Nullable EventId plenary() {
    visitor.tell(each -> each.searches().seekRooms(Past.PLENARY, 1));
    for (Room room : visitor.replica.history().directory())
      if (Past.PLENARY.equals(room.setting(Body.Setting.NAME))) return room.id();
    return null;
  }

  /** Tries until the node confirms it. Null if it never does. */
  @Nullable RoomEvent act(EventId room, Action action) {
    Request request = new Request(visitor.replica.device(), room, action, null);
    while (Double.isFinite(seconds())) {
      Attempt attempt = new Attempt();
      visitor.tell(each -> each.submit(request, attempt));
      await(LOOK_MICROS, () -> attempt.answered);
      if (attempt.event != null && action instanceof Action.Join) owe(room);
      if (attempt.event != null) return attempt.event;
      pass(RETRY_MICROS);
    }
    return null;
  }

  /** As {@link #act}, while other things go on. */
  void join(EventId room) {
    joining++;
    CompletableFuture<RoomEvent> answer = new CompletableFuture<>();
    Request request = new Request(visitor.replica.device(), room, new Action.Join(), null);
    visitor.tell(each -> each.submit(request, Answer.completing(answer)));
    watchJoin(room, answer);
  }

  private void watchJoin(EventId room, CompletableFuture<RoomEvent> answer) {
    agenda.at(
        agenda.nowMicros() + RETRY_MICROS,
        () -> {
          if (answer.isDone()) joining--;
          if (answer.isCompletedExceptionally()) join(room);
          else if (answer.isDone()) owe(room);
          else watchJoin(room, answer);
        });
  }

  /** The app opens a room only once its user is in it. */
  void awaitJoined(List<EventId> rooms) {
    UserId user = visitor.replica.device().user();
    await(LOOK_MICROS, () -> visitor.replica.history().roomsConcerning(user).containsAll(rooms));
  }

  /** Returns the {@link #seconds} at which that phone shows all of these events. */
  double awaitShown(Phone phone, List<EventId> events) {
    await(LOOK_MICROS, () -> events.stream().allMatch(id -> shows(phone, id)));
    return seconds();
  }

  /** The same for the visitor, which must also have proved that nothing between them is missing. */
  double awaitInWindows(List<EventId> events) {
    await(LOOK_MICROS, () -> events.stream().allMatch(id -> shows(visitor, id) && !isInGap(id)));
    return seconds();
  }

  private boolean isInGap(EventId id) {
    Placed placed = Objects.requireNonNull(visitor.replica.history().placed(id));
    Gap gap = visitor.replica.backfill().gap(placed.room());
    return gap != null && placed.key().compareTo(gap.end()) < 0;
  }

  private static boolean shows(Phone phone, EventId id) {
    History history = phone.replica.history();
    Placed placed = history.placed(id);
    return placed != null && history.verdict(placed).isAccepted();
  }

  private void await(long stepMicros, BooleanSupplier done) {
    while (!done.getAsBoolean() && Double.isFinite(seconds())) pass(stepMicros);
  }

  void pass(long micros) {
    for (long passed = 0; passed < micros; passed += LOOK_MICROS) {
      agenda.runUntil(agenda.nowMicros() + LOOK_MICROS);
      if (isBehindUnawares()) looksSeemingWhole++;
    }
  }

  private boolean isBehindUnawares() {
    for (Deque<EventId> events : owed.values())
      while (!events.isEmpty() && shows(visitor, events.element())) events.remove();
    owed.values().removeIf(Deque::isEmpty);
    return !owed.isEmpty() && !visitor.replica.status().catchingUp();
  }

  /**
   * Returns the {@link #seconds} at which the visitor shows all of each room that it has joined.
   */
  double awaitOwnRooms() {
    await(
        LOOK_MICROS,
        () -> joining == 0 && owed.isEmpty() && visitor.replica.history().windows().isEmpty());
    return seconds();
  }

  private static final class Attempt implements Answer {
    boolean answered;
    @Nullable RoomEvent event;

    @Override
    public void confirmed(RoomEvent signed) {
      answered = true;
      event = signed;
    }

    @Override
    public void refused(Refused refusal) {
      if (refusal.reason() != Refused.Reason.CATCHING_UP)
        throw new IllegalStateException("refused for good", refusal);
      answered = true;
    }
  }
}
