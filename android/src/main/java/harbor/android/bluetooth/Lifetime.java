package harbor.android.bluetooth;

import android.os.Handler;
import android.util.Log;
import harbor.android.power.ElapsedTimer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/**
 * The time from the radio's coming on to its going off. All work goes through here: it runs on one
 * thread, none of it runs after the end, and whatever is still held at the end is closed.
 */
final class Lifetime {
  static final String TAG = "HarborBluetooth";

  private final Handler thread;
  private final Runnable stayAwake;
  private final Runnable onFailure;
  private final List<AutoCloseable> held = new ArrayList<>();
  private boolean over;

  /**
   * @param stayAwake keeps the processor awake for work that is to be done at once
   * @param onFailure is to end the lifetime
   */
  Lifetime(Handler thread, Runnable stayAwake, Runnable onFailure) {
    this.stayAwake = stayAwake;
    this.thread = thread;
    this.onFailure = onFailure;
  }

  /** From any thread. */
  void post(Runnable work) {
    stayAwake.run();
    after(0, work);
  }

  void after(long delayMillis, Runnable work) {
    ElapsedTimer.after(delayMillis, thread, () -> run(work));
  }

  /** From any thread. False once the lifetime is over: the thing has then been closed. */
  boolean hold(AutoCloseable thing) {
    synchronized (this) {
      if (!over) return held.add(thing);
    }
    closeQuietly(thing);
    return false;
  }

  void release(AutoCloseable thing) {
    synchronized (this) {
      if (!held.remove(thing)) return;
    }
    closeQuietly(thing);
  }

  void end() {
    List<AutoCloseable> things;
    synchronized (this) {
      over = true;
      things = new ArrayList<>(held);
      held.clear();
    }
    // Connections before the servers that carry them.
    Collections.reverse(things);
    things.forEach(Lifetime::closeQuietly);
  }

  /** Closing throws when the adapter is off or a permission is gone. The rest must still close. */
  static void closeQuietly(AutoCloseable thing) {
    try {
      thing.close();
    } catch (Exception e) {
      Log.d(TAG, "Could not close", e);
    }
  }

  private synchronized boolean isOver() {
    return over;
  }

  private void run(Runnable work) {
    if (isOver()) return;
    try {
      work.run();
    } catch (RuntimeException e) {
      // SecurityException without a permission, IllegalStateException as the adapter goes off,
      // and whatever a vendor's stack throws across Binder. None may take the other links down.
      Log.w(TAG, "Bluetooth failed", e);
      onFailure.run();
    }
  }
}
