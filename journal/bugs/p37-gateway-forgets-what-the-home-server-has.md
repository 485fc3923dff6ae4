# P37. A gateway that had lost its disk said that it had caught up, though the home server had told it of far more

- **Status:** fixed
- **Found by:** a tester of the core
- **Test:** `RecoveryTest.aNewPhoneDoesNotMakeAWipedGatewayForgetWhatTheHomeServerHas`, and the five that follow it
- **Cost:** one more note in the store during a recovery; a node that is cut off in that state says that it is catching up until it can prove that it has the rest, which in a busy venue takes the internet, and after a lost disk its bans wait for 15 minutes, as they do when it is alone

**How it showed.** With real processes. A wiped gateway had fetched 151 of 1,008 events when the internet failed. One new phone was near. After 137 s the gateway said that it had caught up. An export gave no warning, and a revocation by that history withdrew 857 messages.

**Cause.** What a neighbour says of gaps is forgotten after two minutes, since it may be a lie, and any neighbour's silence then counted as proof that it was. The home server's word was treated alike, though it comes over TLS.

**Fix.** A node whose store was empty or old notes the home server's count in its store (`HomeCount`). It is behind until it has finished a stocktake with the home server, or the hash that came with the count proves that it holds those very events (`Tally`).

A gap that only a phone or another gateway has named is still dropped after two minutes in others' company, since one false count would otherwise leave a node catching up for good.

**Review.** A tester found that the first fix compared totals. A phone brought 400 earlier messages that the home server had never seen, the gateway said that it had caught up, and a revocation by it withdrew 347 messages. A count now ends nothing (`RecoveryTest.earlierTalkThatTheHomeServerNeverSawMakesUpForNothing`).

**Review.** The same tester found that one event by a fast clock was never counted, so a gateway that held everything went on saying that it was catching up. The hash covers all clocks (`RecoveryTest.evenIfOneEventIsByAFastClockAndTheGatewayRestartsAndTalkGoesOn`). It proves nothing if the home server's summary left out recent talk, or if other events lie among those that it counted. The node then cannot know that it is whole, and says that it is catching up until the internet is back. It refuses messages for no longer than after any lost disk.
