# X20. Thirty phones that share 16 kbit/s of Wi-Fi without multicast fill it with upkeep, and messages never arrive

- **Status:** fixed
- **Test:** `SparseTalkTest.thirtyPhonesThatShareSixteenKilobitsAndWaitFiveSecondsForAnAnswerSettleDown`
- **Cost:** for ten minutes after a slow answer, a phone without a gateway keeps two peers instead of four, and finds them more slowly

**How it showed.** At one message in 20 s the phones offered 7 kB/s to a channel of 2 kB/s, and still did after five silent minutes. Most messages were undelivered.

**Cause.** Sync guesses a round trip of 120 ms on Wi-Fi, and repeated its tallies at that pace. They crowded out the pongs that would have corrected the guess, and the pings that keep a peer. Every peer that was lost was replaced, at the cost of another burst.

**Fix.** Until a first pong comes, the round trip is taken to be half the time for which it has been awaited. Where answers are slow, the local network greets one address at a time, keeps two peers, and pings them more patiently. Such a venue now settles within about two minutes of its start. If its gateway is lost and returns, talk is about five minutes late for a long while, since every phone changes its peers twice, but all arrives. Sending no routes on slow Wi-Fi was tried: it did not shorten that, and made an uncrowded slow network ten times slower.
