package harbor.lab.process;

import harbor.lab.client.ApiError;
import harbor.lab.client.Client;
import harbor.lab.client.Follower;
import harbor.lab.client.Message;
import harbor.lab.drive.Machine;
import harbor.lab.drive.Outcome;
import harbor.lab.drive.RoomSight;
import harbor.lab.drive.Screen;
import harbor.lab.scenario.Deed;
import harbor.lab.scenario.Step;
import harbor.lab.setup.Cast;
import harbor.lab.time.Chore;
import harbor.lab.time.Micros;
import harbor.room.event.EventId;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArraySet;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A device that runs the shipping command, and is driven and observed through its client API. */
final class ProcessMachine implements Machine {
  private final Fleet fleet;
  private final Handset handset;
  private final Set<EventId> followed;
  private boolean starting;
  private int firstReadsDue;
  private final List<Runnable> onceRead = new ArrayList<>();

  ProcessMachine(Fleet fleet, Handset handset) {
    this.fleet = fleet;
    this.handset = handset;
    this.followed = new CopyOnWriteArraySet<>(fleet.setup().followedBy(handset.id()));
  }

  /** Whether it has power, but is not on the air yet. */
  boolean isStarting() {
    return starting;
  }

  @Override
  public void start(Screen screen) {
    Life life = handset.switchOn();
    starting = true;
    firstReadsDue = 1;
    onceRead.clear();
    life.use(
        client -> {
          for (EventId room : followed) client.follow(room);
          Follower follower = new Follower(client);
          display(follower.next(), life, screen);
          life.tell(this::hasRead);
          Breather breather = new Breather();
          while (true) {
            display(follower.next(), life, screen);
            long nowMillis = TimeUnit.NANOSECONDS.toMillis(System.nanoTime());
            TimeUnit.MILLISECONDS.sleep(breather.pauseMillis(nowMillis));
          }
        });
  }

  @Override
  public void kill() {
    starting = false;
    handset.switchOff();
  }

  @Override
  public void setPaused(boolean paused) {
    life().setPaused(paused);
  }

  @Override
  public void snapshot() {
    fleet.workshop.then(handset.disk::snapshot);
  }

  @Override
  public void restore() {
    fleet.workshop.then(handset.disk::restore);
  }

  @Override
  public void wipe() {
    fleet.workshop.then(handset.disk::wipe);
  }

  /** Not in the workshop: the very next chat step must find it so. */
  @Override
  public void setDiskFull(boolean full) {
    Chore change = () -> handset.disk.setFull(full);
    change.failingOn(fleet.time).run();
  }

  @Override
  public void act(Step.Chat step, @Nullable EventId replyTo, Outcome outcome) {
    Life life = life();
    life.use(
        client -> {
          try {
            Client.Sent sent = perform(step, replyTo, client);
            life.tell(() -> outcome.confirmed(sent.bytes(), secondsAt(sent.shownMillis())));
          } catch (ApiError e) {
            if (e.isCatchingUp()) life.tell(outcome::stillCatchingUp);
            else life.tell(() -> outcome.refused(String.valueOf(e.getMessage())));
          }
        });
  }

  @Override
  public void look(Consumer<List<RoomSight>> onSeen) {
    Life life = life();
    if (starting) firstReadsDue++;
    life.use(
        client -> {
          for (EventId room : followed) client.follow(room);
          List<RoomSight> sights = client.look();
          life.tell(
              () -> {
                if (starting) onceRead.add(() -> onSeen.accept(sights));
                else onSeen.accept(sights);
                hasRead();
              });
        });
  }

  /** The node hears nobody until its client has read what was on its disk. */
  private void hasRead() {
    if (!starting || --firstReadsDue > 0) return;
    starting = false;
    onceRead.forEach(Runnable::run);
    life().goOnAir();
  }

  /** On one machine the scenario's zero is when all nodes are up, which the set-up cannot know. */
  private double secondsAt(long unixMillis) {
    double now = (double) fleet.time.agenda().nowMicros() / Micros.SECOND;
    return now + (unixMillis - System.currentTimeMillis()) / 1000.0;
  }

  /** Nobody asks for the size or the time of any event but a message. */
  private Client.Sent perform(Step.Chat step, @Nullable EventId replyTo, Client client)
      throws IOException, InterruptedException {
    EventId room = fleet.setup().room(step.room());
    Cast cast = fleet.setup().cast();
    Deed deed = step.deed();
    if (deed instanceof Deed.Send send) {
      return client.send(room, "step-" + step.index(), send.text(), replyTo);
    }
    if (fleet.setup().follows(step)) {
      client.follow(room);
      followed.add(room);
    }
    if (deed instanceof Deed.Join) client.move(room, "join");
    else if (deed instanceof Deed.Leave) client.move(room, "leave");
    else if (deed instanceof Deed.Ban d) client.moderate(room, "ban", cast.user(d.target()));
    else if (deed instanceof Deed.Unban d) client.moderate(room, "unban", cast.user(d.target()));
    else if (deed instanceof Deed.Kick d) client.moderate(room, "kick", cast.user(d.target()));
    else if (deed instanceof Deed.SetPower d)
      client.setPower(room, cast.user(d.target()), d.level());
    else client.set(room, "topic", ((Deed.SetTopic) deed).text());
    return new Client.Sent(0, 0);
  }

  /** All at one moment, as a window must be. Any call may be the one that destroys the node. */
  private static void display(Follower.News news, Life life, Screen screen) {
    List<Runnable> calls = new ArrayList<>();
    for (Follower.Change change : news.changes()) {
      Message message = change.message();
      if (change.shown()) calls.add(() -> screen.shows(message.text(), message.id()));
      else calls.add(() -> screen.withdraws(message.text()));
      if (message.hasLeft()) calls.add(() -> screen.showsLeft(message.text()));
    }
    for (Follower.Window window : news.windows())
      calls.add(() -> screen.showsWholeFrom(window.room(), window.from()));
    life.tell(
        () -> {
          for (Runnable call : calls) if (!life.isOver()) call.run();
        });
  }

  private Life life() {
    return Objects.requireNonNull(handset.life(), "the node is off");
  }
}
