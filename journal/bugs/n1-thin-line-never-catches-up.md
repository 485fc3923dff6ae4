# N1. On a thin internet line, a gateway that was behind never caught up

- **Status:** fixed
- **Found by:** the outside review that made the list of bugs
- **Test:** `UnevenLinksTest.aGatewayCatchesUpOverASlowLine`
- **Cost:** a stalled stream is given up after 4.5 s and four round trips, which is 12.5 s at a round trip of 2 s, and the former 6.5 s up to 0.5 s; after 24.5 s if no pong has come yet. Frames on streams have at most 4,000 bytes, not 16,000

**How it showed.** At 25 kbit/s and a round trip of 2 s, a gateway that was 1,000 messages behind had at most 81 of them after 200 s and 11 dials.

**Cause.** A stream was hung up after 6.5 s without a whole frame, and catch-up came in frames of 16,000 bytes at a first pace of 4 Mbit/s. Each new stream began the same way.

**Fix.** Frames on streams are small enough to take 2 s at 16 kbit/s, the limit on silence grows with the round trip, and catch-up keeps to a window (see T5).

With real processes on that line, the gateway now had all 1,000 messages after 137 s and five dials.
