# X20. Thirty phones that share 16 kbit/s of Wi-Fi without multicast fill it with upkeep, and messages never arrive

- **Status:** partly fixed
- **Test:** `SparseTalkTest.thirtyPhonesThatShareSixteenKilobitsAndWaitFiveSecondsForAnAnswerSettleDown`; expected to fail: `SparseTalkTest.thoseThirtyPhonesSettleDownAfterTheirGatewayWasAway`
- **Cost:** for ten minutes after a slow answer, a phone without a gateway keeps two peers instead of four, and finds them more slowly
- **Known issue:** if some thirty phones share only 16 kbit/s of Wi-Fi without multicast, and their gateway goes away and returns, their upkeep can fill the channel for a quarter of an hour or more, and messages wait that long. Give the hall more Wi-Fi, or let multicast through.

**How it showed.** At one message in 20 s the phones offered 7 kB/s to a channel of 2 kB/s, and still did after five silent minutes. Most messages were undelivered.

**Cause.** Sync guesses a round trip of 120 ms on Wi-Fi, and repeated its tallies at that pace. They crowded out the pongs that would have corrected the guess, and the pings that keep a peer. Every peer that was lost was replaced, at the cost of another burst.

**Fix.** Until a first pong comes, repeats are spaced by half the time for which it has been awaited. Where answers are slow, the local network greets one address at a time, keeps two peers, and pings them more patiently. Such a venue now delivers everything, with or without a gateway, and is idle at under 500 B/s. If its gateway is lost and returns, every phone changes its peers twice, and on two of two seeds the channel was still full 800 s later, mostly of tallies and reports of gaps. Sending no routes on slow Wi-Fi was tried: it did not shorten that, and made an uncrowded slow network ten times slower. Left to try: have `Dispatch` and `GapWatch` keep to the rate of `SharedChannel`, and back off further while nothing is confirmed.
