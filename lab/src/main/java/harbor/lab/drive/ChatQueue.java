package harbor.lab.drive;

import harbor.lab.record.Line;
import harbor.lab.scenario.Deed;
import harbor.lab.scenario.Step;
import harbor.lab.time.Micros;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * One node's chat steps, from one start to the next power cut. They go one at a time: a step that
 * has to be tried again must not be overtaken.
 */
final class ChatQueue implements Outcome {
  private static final long RETRY_MICROS = Micros.SECOND;
  private static final double PATIENCE_SECONDS = 120;

  private final Stage stage;
  private final Machine machine;
  private final Predicate<Script.Message> isShown;
  private final Queue<Step.Chat> steps = new ArrayDeque<>(2);
  private Script.@Nullable Message answered;
  private boolean held;

  ChatQueue(Stage stage, Machine machine, Predicate<Script.Message> isShown) {
    this.stage = stage;
    this.machine = machine;
    this.isShown = isShown;
  }

  void add(Step.Chat step) {
    steps.add(step);
    if (steps.size() == 1) attempt();
  }

  void hold() {
    held = true;
  }

  void release() {
    held = false;
    attempt();
  }

  void abandon() {
    steps.clear();
  }

  @Override
  public void confirmed(int eventBytes, double stamp) {
    Step.Chat step = steps.element();
    String replyTo = answered == null ? null : answered.id;
    finish(
        step.deed() instanceof Deed.Send send
            ? new Line.Sent(stage.now(), step.node(), send.id(), eventBytes, stamp, replyTo)
            : new Line.Done(stage.now(), step.node(), step.index()));
  }

  @Override
  public void stillCatchingUp() {
    if (stage.now() >= steps.element().at() + PATIENCE_SECONDS) refused("still catching up");
    else stage.agenda().after(RETRY_MICROS, this::attempt);
  }

  @Override
  public void refused(String why) {
    Step.Chat step = steps.element();
    finish(new Line.Refused(stage.now(), step.node(), step.index(), why));
  }

  private void finish(Line line) {
    stage.write(line);
    steps.remove();
    attempt();
  }

  private void attempt() {
    Step.Chat step = steps.peek();
    if (step == null || held) return;
    answered = shownTarget(step.deed());
    machine.act(step, answered == null ? null : answered.event, this);
  }

  private Script.@Nullable Message shownTarget(Deed deed) {
    if (!(deed instanceof Deed.Send send) || send.replyTo() == null) return null;
    Script.Message target = stage.script().withId(send.replyTo());
    return isShown.test(target) ? target : null;
  }
}
