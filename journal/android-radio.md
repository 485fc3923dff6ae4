# Bluetooth on Android, without a radio to try it on

**The problem.** Android's Bluetooth is known for calls that fail silently, and we have no phone. So each choice below rests on the
platform's documentation, its source, or bug reports against other libraries. None rests on a measurement.

## Choices

- **Nothing is repaired in place.** Everything the radio opens belongs to a `Lifetime`, which ends when the adapter goes off or the
  platform throws. All is then closed and built anew, at most once in 10 s. The other way was a recovery path for each call. There
  are about 25 calls, and we could not have tried one of those paths on a phone.
- **L2CAP first, then GATT twice.** The channel's number travels in the advertisement, so L2CAP needs no GATT read before it. One
  project reports that 1 L2CAP dial in 20 fails (openwallet-foundation/multipaz, pull request 1732). A dial has 10 s, and L2CAP gets
  4 of them. The second GATT try is for status 133. Nothing is remembered of a phone whose L2CAP hangs: addresses rotate.
- **GATT writes without response, and notifications.** A response for each write costs a round trip. The link layer already repeats
  what is lost, and a stream that has lost bytes stops greeting and is dropped.
- **A write is at most 512 bytes**, although an MTU of 517 suggests 514. From Android 13 on, more is dropped or throws
  (RxAndroidBle 808 and 843).
- **A server asks its caller to hang up**, with an empty notification. `cancelConnection` is reported to do nothing (SweetBlue 213).
  Otherwise a phone that gave up a neighbour would keep its slot for the 20 s that the neighbour needs to notice the silence.
- **The GATT calls that Android 13 deprecated, on every version.** Robolectric runs only Android 14 here. With two paths, the one
  for older phones would never have run.
- **Manufacturer's data under company 0xffff.** A 128-bit service UUID leaves 10 bytes of a legacy advertisement, and a presence
  needs 14 with its channel. A 32-bit one [was added later](bluez.md). 0xffff is meant for tests: a product needs a number of its own.
- **A scan is renewed every 4 minutes.** We began with the well-known 30. Notes on recent AOSP source give 10 as the default.
- **Each broadcast is shown for 145 ms**, by changing one set's data. That is at most 13 kbit/s, and each frame is sent about once.
  It was 120 ms at first, for Android's shortest interval of 100. But Android asks the controller for 100 to 131 ms, and the controller adds up to 10.

## Wrong guesses

- A frame of 244 bytes was to fit one extended advertising packet. With its header it is 250 bytes. That fits one command to the
  controller (251), but a packet that carries an address holds 245, so a full frame goes as two chained packets.
- The screen asks the radio to look again whenever anything changes. With a lasting failure that would have restarted it each time,
  and used up the five scans in 30 s. After a failure it now waits for its own timer.

## What the tests are worth

The shadows keep the rules above, and fail a test that breaks one. They were written from the same reading as the code, so they
catch slips and not misreadings. Their air loses no packets, never rotates an address, and has no limit on connections.

Every test passed at its first run, which proves little. So we broke the code in eleven ways, in two batches: a scan never renewed,
writes of 514 bytes, a GATT client left open, no request to hang up, and so on. The test meant for each one failed.
