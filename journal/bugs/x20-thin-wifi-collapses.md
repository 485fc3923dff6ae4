# X20. Thirty phones that shared 16 kbit/s of Wi-Fi without multicast filled it with upkeep, and messages never arrived

- **Status:** fixed
- **Found by:** a developer, while working on other bugs
- **Test:** `SparseTalkTest.thirtyPhonesThatShareSixteenKilobitsAndWaitFiveSecondsForAnAnswerSettleDown`, `thoseThirtyPhonesSettleDownAfterTheirGatewayWasAway`
- **Cost:** where a round trip on Wi-Fi takes over 4 s, a small frame may wait for half of one, and a loss is repaired later; for ten minutes after a slow answer, a phone without a gateway keeps two peers instead of four, and finds them more slowly

**How it showed.** At one message in 20 s the phones offered 6 to 7 kB/s to a channel of 2 kB/s, and still did after five silent minutes. Most messages were undelivered. A gateway that went away and returned brought the same on.

**Cause.** Sync guesses a round trip of 120 ms on Wi-Fi, and repeated its tallies at that pace. They crowded out the pongs that would have corrected the guess, and the pings that keep a peer. Every peer that was lost was replaced, at the cost of another burst.
`SharedChannel` could not help: the queue was full before a new peer's first frame came, so it passed for the path. The drops passed for a bad radio, which sync answers with more copies. Most frames held one item of a few bytes, behind 50 bytes of headers.

**Fix.** A queue that overflows makes a round trip take over 4 s. A Wi-Fi peer that answers so slowly, or is expected to by the others' answers, is treated as if the channel were full, whether or not it is (`Lane.answersSlowly`):

- It is sent at most one small frame in half a round trip, besides pings and pongs, as in Nagle's algorithm. That bounds all upkeep together, whichever part of sync asks for it.
- It gets no second copies, and fewer tallies. The pings that test its health are a round trip apart.
- Until a first pong comes, repeats are spaced by half the time for which it has been awaited.

Where answers are slow, the local network greets one address at a time, does not repeat a greeting for 4 s, keeps two peers, and pings them more patiently.

The venue now delivers everything, and is idle at under 500 B/s. While its gateway is away and every phone changes its peers, it still offers the channel about 3.3 kB/s, and messages are slow.
That is back under the channel's rate about 200 s after the gateway's return, on each of the four seeds that were run.

**Review.** 200 random venues of 3 to 24 phones were simulated, at 16 to 2,000 kbit/s, with round trips of 3 to 7 s, up to 20% loss, restarts, pauses and full disks. Nothing was lost and no views differed. On the 100 that were also run before the fix, traffic has fallen by 13% and the mean p90 has risen from 17 to 21 s. At 20% loss, two had a p90 that was twice and four times as long as before.
