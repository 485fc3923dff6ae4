package harbor.android.bluetooth;

import android.content.Context;
import android.os.Handler;
import android.os.Looper;
import harbor.android.bluetooth.air.Chip;
import harbor.node.link.bluetooth.Radio;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.robolectric.RuntimeEnvironment;

/** A radio on a chip, and all that it has reported. */
final class Station implements Radio.Listener {
  final Chip chip;
  final Context context;
  final AndroidRadio radio;
  final List<String> news = new ArrayList<>();
  final List<byte[]> presences = new ArrayList<>();
  final List<byte[]> overheard = new ArrayList<>();
  final List<Radio.Connection> open = new ArrayList<>();
  final ByteArrayOutputStream received = new ByteArrayOutputStream();
  Runnable onBroadcastDone = () -> {};

  private Radio.@Nullable Address lastSighted;
  private ByteBuffer unwritten = ByteBuffer.allocate(0);

  Station(Chip chip) {
    this.chip = chip;
    this.context = chip.around(RuntimeEnvironment.getApplication());
    this.radio =
        new AndroidRadio(context, new Handler(Looper.getMainLooper()), () -> {}, millis -> {});
  }

  Radio.Connection dial() {
    return radio.dial(Objects.requireNonNull(lastSighted));
  }

  void send(byte[] bytes) {
    unwritten = ByteBuffer.wrap(bytes);
    written(open.get(0));
  }

  void switchTo(boolean on) {
    chip.switchTo(on, context);
  }

  @Override
  public void switchedOn(boolean broadcasts) {
    news.add(broadcasts ? "on, broadcasts" : "on");
    radio.advertise(new byte[Radio.PRESENCE_MAX], 250);
    radio.scan(Radio.Duty.FULL);
  }

  @Override
  public void switchedOff() {
    news.add("off");
    open.clear();
  }

  @Override
  public void sighted(Radio.Address address, byte[] presence, int signalDbm) {
    lastSighted = address;
    presences.add(presence);
  }

  @Override
  public void overheard(byte[] frame) {
    overheard.add(frame);
  }

  @Override
  public void broadcastDone() {
    onBroadcastDone.run();
  }

  @Override
  public void opened(Radio.Connection connection) {
    news.add("opened");
    open.add(connection);
  }

  @Override
  public void received(Radio.Connection connection, byte[] bytes) {
    received.writeBytes(bytes);
  }

  @Override
  public void written(Radio.Connection connection) {
    byte[] bytes = new byte[Math.min(connection.writeMax(), unwritten.remaining())];
    unwritten.get(bytes);
    if (bytes.length > 0) connection.write(bytes);
  }

  @Override
  public void closed(Radio.Connection connection) {
    news.add("closed");
    open.remove(connection);
  }
}
