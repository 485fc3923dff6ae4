package harbor.android;

import android.app.Application;
import android.content.Context;
import harbor.node.link.badge.BadgeLink;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import org.jspecify.annotations.Nullable;

/** What the service and the screens share. They live in one process, and die together. */
public final class HarborApp extends Application {
  /** One for the process, so that a node has let go of its store before the next one opens it. */
  final Executor worker =
      Executors.newSingleThreadExecutor(work -> new Thread(work, "harbor-start"));

  private final List<Runnable> observers = new CopyOnWriteArrayList<>();
  private NodeState state = new NodeState.Stopped();
  private @Nullable BadgeLink offered;
  private boolean onScreen;
  private boolean foregroundRefused;

  public static HarborApp of(Context context) {
    return (HarborApp) context.getApplicationContext();
  }

  public void observe(Runnable observer) {
    observers.add(observer);
  }

  public void forget(Runnable observer) {
    observers.remove(observer);
  }

  public NodeState state() {
    return state;
  }

  /** On the main thread, as all here. Every observer has been told when this returns. */
  void publish(NodeState next) {
    state = next;
    observers.forEach(Runnable::run);
  }

  /** A badge that waits for a yes. Its secret is nowhere else: in no intent, and on no disk. */
  public @Nullable BadgeLink offered() {
    return offered;
  }

  public void offer(@Nullable BadgeLink badge) {
    offered = badge;
    observers.forEach(Runnable::run);
  }

  public boolean isOnScreen() {
    return onScreen;
  }

  public void setOnScreen(boolean onScreen) {
    this.onScreen = onScreen;
  }

  /** Whether Android has refused to let the service run on once the app has left the screen. */
  boolean isForegroundRefused() {
    return foregroundRefused;
  }

  void setForegroundRefused(boolean refused) {
    foregroundRefused = refused;
  }
}
