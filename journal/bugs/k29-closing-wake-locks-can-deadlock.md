# K29. `TwoPhonesTest` could hang for ever as a phone stopped

- **Status:** fixed
- **Found by:** a run of the project's own tests
- **Test:** `WakeLocksTest.closingKeepsNoRadioWaitingWhileItCallsTheContext`
- **Cost:** none

**How it showed.** One build never finished the Android module. A dump of its threads showed a deadlock.

**Cause.** `WakeLocks.close` called `unregisterReceiver` while it held its own monitor, and the tests' context takes the radio's monitor for that. A thread of the radio held that one, and was waiting to report input to `WakeLocks`.

**Fix.** The receiver is unregistered outside the monitor. An alarm that comes in between finds the object closed, and does nothing.
