# sv1. A ban at a home server that was behind withdrew delivered talk

- **Status:** fixed
- **Found by:** an outside test of the servers
- **Test:** `CutGuardTest.underRandomFaultsFromEveryRole`, `aHomeServerWaitsForWhatAHallOrAnotherHomeServerHasAndTakesTalkMeanwhile`, `aHallThatIsCutOffAgainHoldsABanUpOnlyForAWhile`
- **Cost:** a new extension of frames. Each act with a cut waits for a round trip to the farthest server, and up to 7 s for one that has just gone. It costs each server two small datagrams. A stolen gateway can hold up a ban in a room for a minute, and an act on the whole venue for 15, until it is revoked

**How it showed.** A hall's line came back at 100 kbit/s. The home server said that it was catching up, and signed a ban all the same. 92 of 100 messages that the hall had read were withdrawn.

**Cause.** The guard waited only for the home server, or after a start. It was one of five, each of which read other evidence, and all of which took the lack of a known gap for proof.

**Fix.** One guard, which [asks every server in reach](../../docs/cuts.md) for its last events in the act's scope, and signs once it has placed them. `CutScope` is now the only list of the acts that have a cut.

**Considered, and not built.**

- *Refusing while the status says `catching_up`.* A liar in range can hold that true, each refusal sets it for 2 s, and it is false in the second after a line returns.
- *Waiting until the whole stores are level.* Under steady talk they never are, and one person's flood would hold up the ban of another. A question about the subject alone is answered in a round trip, whatever else is on its way.
- *Having each server wait until it holds what those behind it have named.* A full server would then never answer. It passes their tips on instead.

**What failed.** A request first waited 5 s, as before, and a silent gateway was given 3 s and two round trips. On a radio that is more than 5 s, so a phone that had walked out of a gateway's range saw its first ban refused. The silence is now capped below the request's wait. The fuzzer's seed 25 then showed a kick, and its author's talk behind it, waiting 20 s for gateways on a radio with 86% loss. A phone's sanction in one room now gives the radio 4 s.

**What it costs in the lab.** A scenario excuses an unanswered step only if its node goes down within 5 s, and a server's ban can now wait longer. Of the fuzzer's seeds 5001 to 5500, that breaks 5054: the home server has waited 8 s for a gateway's answer when its disk is wiped.
