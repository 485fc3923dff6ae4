# R101. On a thin uplink, a new phone that joined a room late waited over a minute for its newest talk

- **Status:** fixed
- **Found by:** a developer, while fixing [R90](r90-kept-lists-hold-up-talk-on-a-stream.md)
- **Test:** `HeldUpTalkTest.aNewPhoneThatJoinsLateGetsTheNewestTalkAheadOfTheBacklog`
- **Cost:** none measured. The same events come in another order

**How it showed.** A new phone was 8,000 messages behind, on a line of 100 kbit/s, and joined the room 20 s after it had connected. It showed the room's newest message 70 s later.

**Cause.** A tour keeps the line to itself for about 5 s while it brings nothing. Reconciliation then orders up to 5,000 events. What a guide names should go ahead of those, but `Server` saw to that only when it packed parcels, and a stream has none.

**Fix.** A stream now serves what a guide has named ahead of the backlog too. Only the kept lists that talk waits for go before it.
