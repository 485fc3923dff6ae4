# Y70. In a dense crowd, all that a phone with a slow clock said travelled as catch-up

- **Status:** fixed
- **Found by:** a developer, while working on other bugs
- **Test:** `CrowdedConnectionTest.talkIsNotOldBecauseItsAuthorsWallClockIsSlow`, `CrowdedConnectionTest.norIsItInARoomWhoseOrderClockIsAhead`
- **Cost:** none measured

**How it showed.** In the first 200 s of `real-phones`, with a gateway added, a quarter of the phones were set a minute slow. Their messages had a p90 of 6.4 s and took up to 154 s, and two deliveries were still missing a minute after the last message. Before the fix to [Y51](y51-old-events-spread-as-talk.md), the figures were 3.4 s and 30 s.

**Cause.** That fix took an event's age from its `clock`, which is its author's uncorrected wall clock. A phone that was 15 s slow wrote nothing but old events.

**Fix.** An event must also be old by its room's order clock, which a slow phone follows (`Ages`). That time would not do alone, since one fast phone puts it ahead of the venue's. The same run now has a p90 of 3.0 s, and 30 s at most.

**Review.** Both tests fail without the fix. Forty random floors of 18 to 36 Android phones were simulated, with pockets, outages, walk-outs, restarts and full disks. In most, clocks were up to a day wrong, or jumped, on phones or on the gateway. Nothing was lost, no views differed, and the waits were as before Y51.
