# KB6. Someone who may change levels can invite a guest so that his talk cannot be restored

- **Status:** open
- **Found by:** [a test of the rules](../testing-the-rules.md)
- **Test:** expected to fail: `KeepTest.soItDoesIfTheInvitationCitesLevelsThatHaveLost`
- **Cost:** none
- **Known issue:** someone who may change levels can invite a guest so that his talk cannot be restored if she is banned.

**How it showed.** With a modified client, an admin cites levels of her own that have lost, and under which she may not invite. Her guest is let in. When she is banned, no `KEEP` brings his talk back.

**Cause.** The invitation is accepted under the levels that stand, and is entitled only under those that it cites.

**Fix.** None yet. To judge entitlement by the standing levels would bring stored `KEEP`s to life, so it needs a new form of `KEEP` as well.
