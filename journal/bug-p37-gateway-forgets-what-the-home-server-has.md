# P37. A gateway that had lost its disk said that it had caught up, though the home server had told it of far more

- **Status:** fixed
- **Found by:** a tester of the core
- **Test:** `RecoveryTest.aNewPhoneDoesNotMakeAWipedGatewayForgetWhatTheHomeServerHas`, and the three that follow it
- **Cost:** one more note in the store during a recovery; a node that is cut off in that state says that it is catching up until neighbours or the internet bring the rest, and after a lost disk its bans wait for 15 minutes, as they do when it is alone

**How it showed.** With real processes. A wiped gateway had fetched 151 of 1,008 events when the internet failed. One new phone was near. After 137 s the gateway said that it had caught up. An export gave no warning, and a revocation by that history withdrew 857 messages.

**Cause.** What a neighbour says of gaps is forgotten after two minutes, since it may be a lie, and any neighbour's silence then counted as proof that it was. The home server's word was treated alike, though it comes over TLS.

**Fix.** A node whose store was empty or old notes the home server's count in its store (`HomeCount`). It is behind until it holds as many events from before that moment, or has proved that it holds all that the home server does.

A gap that only a phone or another gateway has named is still dropped after two minutes in others' company, since one false count would otherwise leave a node catching up for good.
