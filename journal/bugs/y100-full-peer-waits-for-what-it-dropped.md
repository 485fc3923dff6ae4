# Y100. After a moment with a full disk, a phone on a Bluetooth connection showed no new talk for over a minute

- **Status:** fixed
- **Found by:** a tester of the fixes
- **Test:** `LosslessConnectionTest.butNotIfThePeerHadNoRoomForIt`
- **Cost:** none measured

**How it showed.** One of two pocketed phones was full for 10 s. The messages that were sent after it had room again had a p90 of 61 to 65 s, where it had been 3 to 7 s.

**Cause.** A fix to [K9](k9-fuzzer-extras.md) waits up to a minute before it sends an event again over a connection that loses nothing. A full peer had received those events and dropped them, and every later message needed them.

**Fix.** What was sent before a peer last said that it was full, or had room again, gets only the old wait of 10 s.
