# T2. On guest Wi-Fi with a long round trip, some phones never connect to their gateway

- **Status:** fixed
- **Found by:** the outside review that made the list of bugs
- **Test:** `NeighbourhoodTest.onASlowLinkEveryPhoneFindsItsGatewayAndFindsItAgainAfterARestart`, `NeighbourhoodTest.onASlowLinkPhonesThatOnlyAnnounceThemselvesJoinUp`, `SparseTalkTest.thirtyPhonesThatShareSixteenKilobitsAndWaitFiveSecondsForAnAnswerSettleDown`
- **Cost:** protocol: a spare flag in an answer now says that it declines a proposal; on a slow link a dead peer is noticed up to 30 s later, and a phone without a gateway keeps two peers instead of four

**How it showed.** Of 30 phones at a round trip of 2 s, seven had no peer after a minute, and two were still cut off after an hour.

**Cause.** Asks were repeated every 500 ms, and an answer did not say which ask it answered. A late answer to a trial was taken for a refusal of the proposal, and the phone rested for up to 480 s. Three other limits assumed a quick link: a discovered address was given up after 2 s, one that had answered after 5 s, and a peer after ten pings in 10 s.

**Fix.** An answer says when it declines, and one to an earlier ask is ignored. Answers count for 15 s, though an unanswered address gives up its place after 2 s as before. Repeats back off, and pings follow the round trip. A frame that overtakes the answer which accepted the node no longer earns a `BYE`. The reproduction passes.

At 5 s with 16 kbit/s for each link, 30 phones deliver everything, with or without multicast or a gateway. Where all of them share 16 kbit/s, see [X20](x20-thin-wifi-collapses.md).

**Review.** The simulated reproduction holds on a fresh seed, with all the fixes to sync together.
