package harbor.lab.fuzz;

import java.util.ArrayList;
import java.util.List;

/** What goes wrong with the links. All of it is over by the end of the storm. */
final class Weather {
  private final Dice dice;
  private final Draft draft;
  private final Guests guests;
  private final Layout layout;
  private final double endSeconds;

  Weather(Dice dice, Draft draft, Guests guests, Layout layout, double endSeconds) {
    this.dice = dice;
    this.draft = draft;
    this.guests = guests;
    this.layout = layout;
    this.endSeconds = endSeconds;
  }

  /** Each scenario has only some kinds of trouble, so that no kind is always hidden by another. */
  void brew() {
    List<Runnable> all = List.of(this::split, this::flap, this::walk, this::spoil, this::deafen);
    List<Runnable> kinds = dice.some(all, dice.count(1, all.size()));
    for (int i = dice.count(0, 8); i > 0; i--) dice.oneOf(kinds).run();
  }

  /** Everyone talks at once, while every channel is narrow. */
  void overload(Talk talk) {
    double from = dice.between(0, endSeconds / 2);
    double to = from + dice.between(5, endSeconds / 2);
    talk.rush(from, to);
    for (Area area : layout.areas) {
      if (!area.isRadio()) continue;
      draft.step(from, "tune", "cell", area.id(), "channel_kbit", dice.scale(5, 100));
      draft.step(to, "tune", "cell", area.id(), "channel_kbit", area.channelKbit());
    }
  }

  private void split() {
    Area area = dice.oneOf(layout.areas);
    double from = moment();
    away(area, someOf(area), from, after(from));
  }

  private void flap() {
    Area area = dice.oneOf(layout.areas);
    List<String> nodes = someOf(area);
    double period = dice.scale(0.3, 20);
    double at = moment();
    for (int i = dice.count(3, 12); i > 0 && at + period < endSeconds; i--) {
      away(area, nodes, at, at + period * dice.between(0.1, 0.9));
      at += period;
    }
  }

  /** Someone leaves all their cells for another, and comes back. */
  private void walk() {
    List<String> walker = List.of(dice.oneOf(guests.onSite()));
    Area goal = dice.oneOf(layout.areas);
    if (!goal.isRadio() || goal.nodes().containsAll(walker)) return;
    double from = moment();
    double to = after(from);
    for (Area area : layout.areas) {
      if (area.nodes().containsAll(walker)) away(area, walker, from, to);
    }
    draft.step(dice.between(from, (from + to) / 2), "enter", "cell", goal.id(), "nodes", walker);
    draft.step(to, "exit", "cell", goal.id(), "nodes", walker);
  }

  private void spoil() {
    Area area = dice.oneOf(layout.areas);
    List<Object> figures =
        switch (dice.count(0, 3)) {
          case 0 -> List.of("loss", dice.between(0.3, 1), "burst", dice.between(0, 20));
          case 1 -> List.of("duplicate", dice.between(0.05, 1), "jitter_ms", dice.scale(10, 8_000));
          case 2 -> List.of("rtt_ms", dice.scale(2, 6_000));
          default -> List.of("link_kbit", dice.scale(2, 100));
        };
    double from = moment();
    Draft.with(draft.step(from, "tune", "cell", area.id()), figures.toArray());
    Draft.with(draft.step(after(from), "tune", "cell", area.id()), area.figures().fields());
  }

  private void deafen() {
    Area area = dice.oneOf(layout.areas);
    List<String> deaf = someOf(area);
    List<String> others = new ArrayList<>(area.nodes());
    others.removeAll(deaf);
    others = dice.some(others, dice.count(1, area.nodes().size()));
    double from = moment();
    draft.step(from, "deafen", "nodes", deaf, "to", others);
    draft.step(after(from), "undeafen", "nodes", deaf, "to", others);
  }

  private void away(Area area, List<String> nodes, double from, double to) {
    draft.step(from, "exit", "cell", area.id(), "nodes", nodes);
    draft.step(to, "enter", "cell", area.id(), "nodes", nodes);
  }

  private List<String> someOf(Area area) {
    return dice.some(area.nodes(), dice.count(1, dice.count(1, area.nodes().size())));
  }

  private double moment() {
    return dice.between(0, endSeconds);
  }

  private double after(double from) {
    return Math.min(endSeconds, from + dice.scale(2, 200));
  }
}
