package harbor.android.bluetooth;

import android.content.Context;
import android.os.Handler;
import android.os.HandlerThread;
import harbor.android.power.WakeLocks;
import harbor.assembly.Assembly;
import harbor.node.link.bluetooth.Bluetooth;
import harbor.node.time.Clock;
import harbor.sync.link.Power;
import java.security.SecureRandom;

/** A node's {@link Bluetooth} links, over the phone's radio and on a thread of their own. */
public final class BluetoothLinks implements AutoCloseable {
  /** The radio must have let go before the next node takes it, but may be stuck in the system. */
  private static final long CLOSE_MILLIS = 5_000;

  private final HandlerThread thread = new HandlerThread("harbor-bluetooth");
  private final Handler handler;
  private final AndroidRadio radio;
  private final Bluetooth bluetooth;

  /** They start when the assembly does. */
  public BluetoothLinks(Context context, Assembly assembly, WakeLocks wakeLocks) {
    thread.start();
    handler = new Handler(thread.getLooper());
    radio =
        new AndroidRadio(context, handler, wakeLocks::inputArrived, wakeLocks::stayAwakeToRetry);
    bluetooth =
        new Bluetooth(
            radio,
            assembly.inbox(),
            assembly.device(),
            handler::post,
            Clock.SYSTEM,
            new SecureRandom());
    assembly.add(bluetooth.links(), () -> handler.post(this::start));
  }

  /** The power or the permissions may have changed. */
  public void review(Power power) {
    handler.post(
        () -> {
          bluetooth.setPower(power);
          radio.look();
        });
  }

  @Override
  public void close() {
    handler.post(radio::stop);
    thread.quitSafely();
    try {
      thread.join(CLOSE_MILLIS);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private void start() {
    bluetooth.start();
    tick();
  }

  private void tick() {
    bluetooth.tick();
    handler.postDelayed(this::tick, Bluetooth.TICK_MILLIS);
  }
}
