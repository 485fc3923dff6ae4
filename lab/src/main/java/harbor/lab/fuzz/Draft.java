package harbor.lab.fuzz;

import static java.util.stream.Collectors.joining;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;

/** A scenario's file in the making. Each call takes keys and their values in turn. */
final class Draft {
  private static final ObjectMapper JSON = new ObjectMapper();

  private final List<ObjectNode> nodes = new ArrayList<>();
  private final List<ObjectNode> cells = new ArrayList<>();
  private final List<ObjectNode> rooms = new ArrayList<>();
  private final List<ObjectNode> steps = new ArrayList<>();
  private final List<ObjectNode> expectations = new ArrayList<>();
  private final StringBuilder settings = new StringBuilder();

  /** Gives the scenario itself a further key. */
  void set(String key, long value) {
    settings.append(" \"%s\": %d,".formatted(key, value));
  }

  void node(String id, Object... fields) {
    nodes.add(with(with("id", id), fields));
  }

  /** Gives a node further keys. */
  void mark(String id, Object... fields) {
    for (ObjectNode node : nodes) if (node.get("id").asText().equals(id)) with(node, fields);
  }

  /** The result takes further keys. */
  ObjectNode cell(String id, Object... fields) {
    ObjectNode cell = with(with("id", id), fields);
    cells.add(cell);
    return cell;
  }

  void room(String id, Object... fields) {
    rooms.add(with(with("id", id), fields));
  }

  /** In any order of time. The result takes further keys. */
  ObjectNode step(double at, String deed, Object... fields) {
    ObjectNode step = with(with("at", Dice.rounded(at), "do", deed), fields);
    steps.add(step);
    return step;
  }

  /** A step that names nothing but one node. */
  void befall(double at, String deed, String node) {
    step(at, deed, "nodes", List.of(node));
  }

  /** Those deeds of the node's user, from one time on, are done after a later one, in order. */
  void postpone(String node, Predicate<String> deeds, double from, double to) {
    for (ObjectNode step : steps) {
      boolean meant =
          step.has("room")
              && node.equals(step.path("node").asText())
              && deeds.test(step.get("do").asText());
      if (meant && from <= timeOf(step) && timeOf(step) < to) {
        step.put("at", Dice.rounded(to + timeOf(step) / 10));
      }
    }
  }

  void expect(String check, Object... fields) {
    expectations.add(with(with("check", check), fields));
  }

  /** With one line for each thing, so that a person can search it and cut it down. */
  String toJson(long seed, double durationSeconds) {
    // The checks take a chat step at the very moment of a start to come after it.
    steps.sort(Comparator.comparingDouble(Draft::timeOf).thenComparing(step -> step.has("node")));
    return """
        {"name": "fuzz-%s", "seed": %s, "duration_s": %s,%s
        "nodes": %s,
        "cells": %s,
        "rooms": %s,
        "steps": %s,
        "expect": %s}
        """
        .formatted(
            seed,
            seed,
            durationSeconds,
            settings,
            lines(nodes),
            lines(cells),
            lines(rooms),
            lines(steps),
            lines(expectations));
  }

  static ObjectNode with(ObjectNode object, Object... fields) {
    for (int i = 0; i < fields.length; i += 2) {
      object.set((String) fields[i], JSON.valueToTree(fields[i + 1]));
    }
    return object;
  }

  private static ObjectNode with(String key, Object value, Object... fields) {
    return with(with(JSON.createObjectNode(), key, value), fields);
  }

  private static String lines(List<ObjectNode> objects) {
    return objects.stream().map(ObjectNode::toString).collect(joining(",\n", "[\n", "]"));
  }

  private static double timeOf(ObjectNode step) {
    return step.get("at").doubleValue();
  }
}
