package harbor.lab.bench;

import harbor.lab.air.Air;
import harbor.lab.scenario.Scenario;
import harbor.lab.time.Agenda;
import harbor.lab.time.Micros;
import harbor.node.Answer;
import harbor.node.Request;
import harbor.node.Status;
import harbor.node.store.MemoryStore;
import harbor.room.Action;
import harbor.room.History;
import harbor.room.Refused;
import harbor.room.Room;
import harbor.room.event.Device;
import harbor.room.event.EventId;
import harbor.room.event.RoomEvent;
import harbor.room.graph.Placed;
import harbor.sync.link.Link;
import java.util.List;
import java.util.Locale;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * A phone is switched on beside one that holds all the {@link Past}, in virtual time. They have one
 * Bluetooth link, and nobody else talks.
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
  private final int eventsPast;
  private int looksSeemingWhole;

  Visit(Past past, Device device, MemoryStore disk, Link.Mode mode, int seed) {
    this(past, device, disk, mode, seed, 0);
  }

  /**
   * @param burst the mean length of a run of lost frames; 0 if losses are independent
   */
  Visit(Past past, Device device, MemoryStore disk, Link.Mode mode, int seed, int burst) {
    this.patienceSeconds = PATIENCE_LINK_TIMES * linkSeconds(past.bytesOf(past.everything()));
    Random seeds = new Random(seed);
    Air air = new Air(twoPhones(mode, burst), agenda, new SplittableRandom(seed));
    resident = phone(past.people.get(0), past.store.copy(), seeds);
    resident.switchOn(air.station("resident"));
    agenda.runUntil(0);
    eventsPast = resident.replica.status().eventsHeld();
    visitor = phone(device, disk, seeds);
    visitor.switchOn(air.station("visitor"));
  }

  static double linkSeconds(long bytes) {
    return bytes * 8.0 / (LINK_KBIT * 1_000);
  }

  private Phone phone(Device device, MemoryStore store, Random seeds) {
    return new Phone(device, store, agenda, WALL_AT_ZERO_MILLIS, new Random(seeds.nextLong()));
  }

  private static Scenario twoPhones(Link.Mode mode, int burst) {
    return Scenario.parse(
        """
        {"name": "newcomer", "seed": 1, "duration_s": 1, "rooms": [], "steps": [],
         "nodes": [{"id": "resident", "role": "phone"}, {"id": "visitor", "role": "phone"}],
         "cells": [{"id": "hall", "kind": "bluetooth", "mode": "%s", "nodes": ["resident", "visitor"],
                    "channel_kbit": 1000, "link_kbit": %d, "rtt_ms": 2000, "loss": 0.1, "mtu": 244,
                    "burst": %d}]}
        """
            .formatted(mode.name().toLowerCase(Locale.ROOT), LINK_KBIT, burst));
  }

  /** The seconds since the visitor's start. They are infinite once its patience has run out. */
  double seconds() {
    return agenda.nowSeconds() < patienceSeconds ? agenda.nowSeconds() : Double.POSITIVE_INFINITY;
  }

  /** How long it lacked some of the past, and yet did not say that it was catching up. */
  double secondsSeemingWhole() {
    return Micros.toSeconds(looksSeemingWhole * LOOK_MICROS);
  }

  /** Onboarding: looks in the directory for the room that everyone joins. */
  @Nullable EventId findPlenary() {
    await(RETRY_MICROS, () -> plenary() != null);
    return plenary();
  }

  private @Nullable EventId plenary() {
    for (Room room : visitor.replica.history().directory())
      if (room.setting(Past.PLENARY_SETTING) != null) return room.id();
    return null;
  }

  /** Tries until the node confirms it. Null if it never does. */
  @Nullable RoomEvent act(EventId room, Action action) {
    Request request = new Request(visitor.replica.device(), room, action, null);
    while (Double.isFinite(seconds())) {
      Attempt attempt = new Attempt();
      visitor.tell(each -> each.submit(request, attempt));
      await(LOOK_MICROS, () -> attempt.answered);
      if (attempt.event != null) return attempt.event;
      pass(RETRY_MICROS);
    }
    return null;
  }

  /** Returns the {@link #seconds} at which that phone shows all of these events. */
  double awaitShown(Phone phone, List<EventId> events) {
    await(LOOK_MICROS, () -> events.stream().allMatch(id -> shows(phone, id)));
    return seconds();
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
      Status status = visitor.replica.status();
      if (status.eventsHeld() < eventsPast && !status.catchingUp()) looksSeemingWhole++;
    }
  }

  /** Returns the {@link #seconds} at which the visitor holds all that the resident does. */
  double awaitLevel() {
    await(
        LOOK_MICROS,
        () -> visitor.replica.status().eventsHeld() == resident.replica.status().eventsHeld());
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
