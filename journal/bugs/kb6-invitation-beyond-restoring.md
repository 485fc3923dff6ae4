# KB6. Someone who may change levels can invite a guest so that his talk cannot be restored

- **Status:** fixed
- **Found by:** [a test of the rules](../testing-the-rules.md)
- **Test:** `KeepTest.soItDoesIfTheInvitationCitesLevelsThatHaveLost`
- **Cost:** 20 bytes for each `KEEP`. A server announces version 4 of the rules with the first talk that it restores

**How it showed.** With a modified client, an admin cites levels of her own that have lost, and under which she may not invite. Her guest is let in. When she is banned, no `KEEP` brings his talk back.

**Cause.** The invitation is accepted under the levels that stand, and is entitled only under those that it cites.

**Fix.** For a *marked* `KEEP`, an invitation or a post is also entitled under its standing power. That gives nobody anything new, since its author could have cited those levels. The mark is one more listed id, so stored `KEEP`s restore only what they did.
