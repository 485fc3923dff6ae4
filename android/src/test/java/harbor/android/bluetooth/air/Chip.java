package harbor.android.bluetooth.air;

import android.bluetooth.BluetoothAdapter;
import android.bluetooth.BluetoothDevice;
import android.bluetooth.BluetoothManager;
import android.bluetooth.le.ScanSettings;
import android.content.BroadcastReceiver;
import android.content.Context;
import android.content.ContextWrapper;
import android.content.Intent;
import android.content.IntentFilter;
import android.content.pm.PackageManager;
import android.os.Handler;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** One phone's Bluetooth: what it can do, how it misbehaves, and what the app holds of it. */
public final class Chip {
  public enum L2cap {
    WORKS,
    MISSING,
    /** It listens, but a call to it fails at once. */
    REFUSES,
    /** It listens, but a call to it never returns. */
    HANGS
  }

  public volatile L2cap l2cap = L2cap.WORKS;
  public volatile boolean extendedAdvertising;
  public volatile boolean advertises = true;
  public volatile boolean connectable = true;
  public volatile boolean permitted = true;

  /** Whether calls throw although the permission seems to be granted. */
  public volatile boolean forbids;

  public volatile int mtu = 517;
  public int gattDialsToFail;
  public int scansToFail;
  public int setsToFail;
  public volatile boolean reportsAdvertisingData = true;

  final Air air;
  final String address;
  final List<AirScanner.Running> scans = new ArrayList<>();
  final List<AirAdvertisingSet> sets = new ArrayList<>();
  final List<AirGatt> clients = new ArrayList<>();
  final List<AirGattServer> servers = new ArrayList<>();
  final List<AirSocket> sockets = new ArrayList<>();
  final List<AirServerSocket> listeners = new ArrayList<>();
  final List<Long> scanStartMillis = new ArrayList<>();
  volatile boolean on = true;
  int setsStarted;
  int channelsNumbered;

  private final Map<BroadcastReceiver, Handler> receivers = new LinkedHashMap<>();
  private final BluetoothManager manager = Air.make(BluetoothManager.class);

  Chip(Air air, String address) {
    this.air = air;
    this.address = address;
    Air.shadow(manager, AirManager.class, this);
  }

  /** The base, with this chip's Bluetooth in place of its own. */
  public Context around(Context base) {
    return new WithBluetooth(base);
  }

  /** Switching off forgets all that the app began. Its GATT objects it must still close. */
  public void switchTo(boolean wanted, Context context) {
    synchronized (air) {
      on = wanted;
      if (!on) {
        scans.clear();
        sets.clear();
        cutConnections();
        List.copyOf(listeners).forEach(AirServerSocket::close);
      }
      int state = on ? BluetoothAdapter.STATE_ON : BluetoothAdapter.STATE_OFF;
      Intent intent =
          new Intent(BluetoothAdapter.ACTION_STATE_CHANGED)
              .putExtra(BluetoothAdapter.EXTRA_STATE, state);
      receivers.forEach((each, thread) -> thread.post(() -> each.onReceive(context, intent)));
    }
  }

  /** As when the phone is carried out of range. */
  public void cutConnections() {
    synchronized (air) {
      for (AirSocket each : List.copyOf(sockets)) each.cut();
      for (Chip other : air.chips)
        for (AirGatt each : other.clients) if (other == this || each.remote == this) each.cut();
    }
  }

  /** As a full controller does, without a word. */
  public void silenceAdvertising() {
    synchronized (air) {
      sets.forEach(each -> each.enabled = false);
    }
  }

  public void loseL2capListener() {
    synchronized (air) {
      List.copyOf(listeners).forEach(AirServerSocket::close);
    }
  }

  /** What the app has opened and not closed. */
  public List<String> held() {
    synchronized (air) {
      List<String> held = new ArrayList<>();
      scans.forEach(each -> held.add("scan"));
      sets.forEach(each -> held.add(each.enabled ? "advertisement" : "silent advertisement"));
      clients.forEach(each -> held.add("GATT client"));
      servers.forEach(each -> held.add("GATT server"));
      sockets.forEach(each -> held.add("socket"));
      listeners.forEach(each -> held.add("server socket"));
      return held;
    }
  }

  public List<byte[]> advertisements() {
    synchronized (air) {
      return sets.stream().map(each -> each.packet).toList();
    }
  }

  public int scansStarted() {
    return scanStartMillis.size();
  }

  public int scanMode() {
    synchronized (air) {
      return scans.isEmpty()
          ? ScanSettings.SCAN_MODE_OPPORTUNISTIC
          : scans.get(0).settings().getScanMode();
    }
  }

  public int setsStarted() {
    return setsStarted;
  }

  void checkPermission() {
    if (!permitted || forbids) throw new SecurityException("Need a Bluetooth permission");
  }

  /** The other, as this chip sees it. */
  BluetoothDevice device(Chip other) {
    BluetoothDevice device = Air.make(BluetoothDevice.class);
    Air.shadow(device, AirDevice.class, this).remote = other;
    return device;
  }

  boolean takesCalls() {
    return on
        && connectable
        && sets.stream().anyMatch(each -> each.enabled && each.parameters.isConnectable());
  }

  private final class WithBluetooth extends ContextWrapper {
    WithBluetooth(Context base) {
      super(base);
    }

    @Override
    public Object getSystemService(String name) {
      return name.equals(BLUETOOTH_SERVICE) ? manager : super.getSystemService(name);
    }

    @Override
    public int checkSelfPermission(String permission) {
      if (!permission.matches(".*(BLUETOOTH|LOCATION).*"))
        return super.checkSelfPermission(permission);
      return permitted ? PackageManager.PERMISSION_GRANTED : PackageManager.PERMISSION_DENIED;
    }

    @Override
    public @Nullable Intent registerReceiver(
        BroadcastReceiver receiver, IntentFilter filter, String permission, Handler thread) {
      if (!filter.hasAction(BluetoothAdapter.ACTION_STATE_CHANGED))
        return super.registerReceiver(receiver, filter, permission, thread);
      synchronized (air) {
        receivers.put(receiver, thread);
        return null;
      }
    }

    @Override
    public void unregisterReceiver(BroadcastReceiver receiver) {
      synchronized (air) {
        if (receivers.remove(receiver) == null) super.unregisterReceiver(receiver);
      }
    }
  }
}
