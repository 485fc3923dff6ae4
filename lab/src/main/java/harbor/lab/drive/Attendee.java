package harbor.lab.drive;

import harbor.lab.record.Line;
import harbor.lab.scenario.NodeSpec;
import harbor.lab.scenario.Step;
import harbor.room.event.EventId;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The person at one node: does its steps, and writes down what its screen shows. */
final class Attendee implements Screen {
  private final String node;
  private final Stage stage;
  private final Machine machine;
  private final BitSet shown;
  private final BitSet left = new BitSet(0);

  /** Where the window starts, in each room that has a gap. */
  private final Map<EventId, String> windows = new HashMap<>();

  /** Null while the node is off. */
  private @Nullable ChatQueue chat;

  private boolean paused;
  private boolean destroyed;
  private int viewsAwaited;

  Attendee(NodeSpec spec, Stage stage, Machine machine) {
    this.node = spec.id();
    this.stage = stage;
    this.machine = machine;
    this.shown = stage.script().heldAtFirst(spec);
  }

  boolean isRunning() {
    return chat != null && !paused;
  }

  boolean awaitsView() {
    return isRunning() && viewsAwaited > 0;
  }

  /** A node that is off skips the step. */
  void perform(Step.Chat step) {
    if (chat != null) chat.add(step);
  }

  void undergo(Step.Fault.Kind fault) {
    if (destroyed) return;
    switch (fault) {
      case KILL -> kill();
      case START -> start();
      case PAUSE -> setPaused(true);
      case RESUME -> setPaused(false);
      case DESTROY -> destroy();
      case SNAPSHOT -> machine.snapshot();
      case RESTORE -> restartAfter(machine::restore);
      case WIPE -> restartAfter(machine::wipe);
      case FILL_DISK -> machine.setDiskFull(true);
      case FAIL_DISK -> machine.failDisk();
      case FREE_DISK -> machine.setDiskFull(false);
    }
  }

  void tune(Step.TuneDevice step) {
    machine.tune(step);
  }

  void switchOn() {
    if (chat != null) return;
    chat = new ChatQueue(stage, machine, message -> shown.get(message.number));
    machine.start(this);
  }

  /** The lab was down too, and has forgotten what was shown. So steps wait for the screen. */
  void resume() {
    switchOn();
    ChatQueue steps = Objects.requireNonNull(chat);
    steps.hold();
    writeViews(steps::release);
  }

  void writeViews() {
    writeViews(() -> {});
  }

  private void writeViews(Runnable then) {
    if (!isRunning()) return;
    viewsAwaited++;
    machine.look(
        sights -> {
          viewsAwaited--;
          sights.forEach(sight -> stage.write(stage.script().view(stage.now(), node, sight)));
          then.run();
        });
  }

  @Override
  public void shows(String text, EventId event) {
    Script.Message message = stage.script().withText(text);
    if (shown.get(message.number)) return;
    shown.set(message.number);
    message.event = event;
    stage.write(new Line.Shown(stage.now(), node, message.id));
  }

  @Override
  public void withdraws(String text) {
    Script.Message message = stage.script().withText(text);
    if (!shown.get(message.number)) return;
    shown.clear(message.number);
    stage.write(new Line.Hidden(stage.now(), node, message.id));
  }

  @Override
  public void showsLeft(String text) {
    Script.Message message = stage.script().withText(text);
    if (left.get(message.number)) return;
    left.set(message.number);
    stage.write(new Line.Left(stage.now(), node, message.id));
    if (message.send != null && message.send.destroyOnLeft()) destroy();
  }

  @Override
  public void showsWholeFrom(EventId room, @Nullable String text) {
    String first = text == null ? null : stage.script().withText(text).id;
    String before = first == null ? windows.remove(room) : windows.put(room, first);
    if (Objects.equals(before, first)) return;
    stage.write(new Line.Window(stage.now(), node, stage.script().nameOf(room), first));
  }

  private void start() {
    switchOn();
    writeViews();
  }

  private void kill() {
    if (chat == null) return;
    chat.abandon();
    chat = null;
    paused = false;
    viewsAwaited = 0;
    machine.kill();
  }

  private void setPaused(boolean frozen) {
    if (chat == null) return;
    paused = frozen;
    machine.setPaused(frozen);
  }

  private void destroy() {
    kill();
    machine.destroy();
    destroyed = true;
  }

  private void restartAfter(Runnable changeOfDisk) {
    kill();
    changeOfDisk.run();
    shown.clear();
    start();
  }
}
