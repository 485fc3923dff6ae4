# td1. A second ban published talk from after the first, or withdrew what had been restored

- **Status:** fixed
- **Found by:** an attack on the guard and on version 4 of the rules (td1, td3)
- **Test:** `KeepTest.aSecondSanctionPublishesNothingThatWasSaidAfterTheFirst`, `andWithdrawsNothingThatWasRestored`
- **Cost:** a server lists up to 256 events of one person a second time

**How it showed.** Two moderators, apart, banned one person. Abuse that he wrote between the two bans showed everywhere. In another run, 200 restored messages fell to 56 when the second ban came.

**Cause.** In [KB4](kb4-ban-withdraws-what-its-node-lacked.md)'s first form, a `KEEP` that listed the last ban overruled all, and one that listed any other overruled none. To sign it again spent the same account twice.

**Fix.** A `KEEP` that lists any standing ban holds for the talk that is dated before each ban that it does not list. Talk that is listed again has an account of its own.

**Considered.** To demand that every ban be listed mends the first fault and worsens the second, since the server that had the talk may be gone. With a modified client, talk between two bans can still be dated before both.

**The same fault with a mute.** A `KEEP` yielded only to an unlisted *ban*, so abuse from between a mute and any later act came back. A server now lists all the removals and mutes of the author that it holds, and its `KEEP` holds only for talk that is dated before any other. It [carries a mark](kb6-invitation-beyond-restoring.md), so stored ones keep their verdicts.
