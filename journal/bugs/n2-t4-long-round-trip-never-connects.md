# N2 (T4). At a round trip of 2.6 s, or of 2 s with TLS 1.2, the home server was never reached

- **Status:** fixed
- **Found by:** the outside review that made the list of bugs
- **Test:** `HomeDiallerTest.aSlowAttemptSucceedsAfterTheNextHasBegunAndEndsIt`, `HomeListenerTest.aHandshakeMayTakeLongerThanTheLongestRoundTrip`, `BluetoothTest.aDialThatConnectsLateStillHasTimeForItsGreeting`, `UnevenLinksTest.aGatewayCatchesUpOverASlowLine`
- **Cost:** up to six attempts at once for each address, where there was one; "no answer" is logged after 30 s, not 5 s; a caller that has begun a handshake may hold it for 20 s, not 5 s, with the same bound of 500 at once

**How it showed.** A gateway on a clean but long line logged "no answer" for as long as the delay lasted.

**Cause.** The name, TCP and TLS had 5 s together at the dialling end, and TLS had 5 s at the home server. The lab's `Modem` had the same limit.

**Fix.** An attempt lives for 30 s, and another starts beside it every 5 s, so that the return of the internet is noticed as soon as before. The first to succeed ends the others. The home server allows 5 s for the first byte and 20 s in all, and closes the oldest handshake when 500 are under way. `Modem` does as the dialler does.

The other limits were tried at 5 s and at 16 kbit/s too. A Bluetooth dial had 10 s to connect and be greeted, which at that round trip is too little, by the lab's figures, about every second time. It now has 10 s to connect, and then 8 s for the greeting. The limit on a stream's silence is in N1's entry.

With real processes, a gateway now connects with TLS 1.2 at 2 s, and with TLS 1.3 at 2.6 s. A round trip of 5 s was tried only in the simulator.

**Review.** The simulated reproduction holds on a fresh seed, with all the fixes to sync together.
