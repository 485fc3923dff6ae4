# Bluetooth on Linux, and a test for it without a radio

**The problem.** The scenarios put gateways on Bluetooth, but `harbor gateway` had none. We have no adapter, and the machines that run the tests may have no KVM.

## The radio
- **D-Bus to advertise and scan, a socket to carry.** BlueZ has no D-Bus call for an L2CAP channel, and Java has no such socket, so that part goes through JNA.
  Raw HCI would give full control, but needs `CAP_NET_ADMIN` and takes the adapter away from a laptop's mouse.
- **One supervisor, and no repair in place.** Calls only note what is wanted. Every 2 s a thread checks the adapter and brings it to that state, and any failure ends the whole session.
  It calls bluetoothd by its unique bus name, so a restart of the daemon is just a failed call.
- **One exception, which the test found.** After a kill of bluetoothd, the new one refused a scan with "Operation already in progress". Ending the session for that drops good connections, so a scan may be refused ten times.
- **GATT only as the caller.** BlueZ 5.66 notifies all subscribers alike, so its server could hold one caller. An old phone advertises, so the gateway dials it instead.
  The price: an old phone that dials a gateway fails, and waits to be dialled.
- **No broadcast.** In the guest, with extended advertising, the kernel offered 251 bytes, but bluetoothd 5.66 took 27 of manufacturer's data and refused 28. A frame needs 246. We had blamed the kernel until we tried.
  A later BlueZ may allow it, but nothing here could test that code.
- **A 32-bit service UUID.** A legacy advertisement has 31 bytes. A 128-bit UUID leaves 3 for the presence, and the scan response, which would hold the rest, cannot be set through BlueZ 5.66.
  Short UUIDs are the Bluetooth SIG's to assign, as are company numbers: a product needs its own of both.

## The guest
| Tried | Result |
| --- | --- |
| BlueZ's emulator, `btvirt` | Four nodes converged, but the kernel reported two connections with one handle, and a second connection between the same two controllers. After the daemon's restart it got data for an unknown handle. A test on it would pass by luck |
| Our own controllers, 170 lines of Python (chosen) | No such reports. They also repeat advertisements, and stop one that is answered, as real ones do. They were written from our reading of the specification, and lose nothing |
| `-icount`, so that the guest's clock ignores the host's load | One thread, and 22 s of the guest's time took over two minutes. The test would have taken more than ten |
| Four virtual cores in real time (chosen) | Two to four minutes on a busy machine. No step is timed: each is repeated until it succeeds, for up to ten minutes. On two cores shared with two busy loops it passed in nine minutes, and the longest step took two |

The kernel and the daemons are unpacked, not installed: installing would change a developer's boot loader and start services.

**A wrong guess.** We expected both platforms to send the same 31 bytes. Linux puts the flags last. The vectors therefore give fields, not whole advertisements.
