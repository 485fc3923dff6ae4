# co1. A revocation or an erasure never bound on a phone that lacked one of its subject's rooms

- **Status:** fixed
- **Found by:** three outside tests on real processes, as co1, re1 and ru3
- **Test:** `PartialPhoneTest.anErasureBindsOnAPhoneThatLacksItsSubjectsOtherRooms`, `aPhoneThatCouldNotGetASanctionsPastAsksAgainAfterARestart`
- **Cost:** every phone fetches and keeps a revoked badge's acts in all rooms, with what they need, as a phone that had been offline always did

**How it showed.** A badge was revoked, or its holder erased. An online phone that was in only one of that person's rooms went on showing their talk and their name, and said that it was level. Four of 24 phones were still wrong after 15 minutes.

**Cause.** Such a sanction waits for its subject's last act in every room. Needs were followed once, on arrival, and never into other rooms. A waiting event counts as held, so no sweep found anything missing.

**Fix.** A partial phone keeps a list of the sanctions that wait, also across a restart (`WaitingSanctions`). It asks a neighbour to name their past, fetches that, and walks through whatever still waits (`PastRound`). It tries again until they are placed, with other peers in turn, and says "catching up" meanwhile. Only the venue's key and staff can set that off.

**Not done.** To place a revocation before its tips would change stored verdicts, and hide talk that its cut keeps.
