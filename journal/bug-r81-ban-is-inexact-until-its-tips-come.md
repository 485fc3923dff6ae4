# R81. Until a ban's tips have come, backdated talk is shown, and a busy moderator's early deletions are not

- **Status:** open
- **Test:** `PlacingTest.aBanStopsBackdatedTalkBeforeItsTipHasCome`, `aBanKeepsAModeratorsEarlyDeletionBeforeItsTipsHaveCome` (both expected to fail)
- **Cost:** none measured
- **Known issue:** until a node has all that a ban's author had seen of its subject, a modified client can still post as the subject with earlier times, and a banned moderator's deletions and bans lapse there if the node lacks her latest 32; both end when it has caught up, and if a lost disk or a hostile host has left the ban naming an event that never comes, a second ban by someone else stops the posts.

**How it showed.** In an attack on [the fix of P25](bug-p25-ban-before-its-tip.md). The subject can lengthen the wait with a flood before the ban: 5 MB took [some 20 minutes on Bluetooth](bug-r4-one-badge-holds-up-talk.md).
The posts stand before the ban in the order, but a stock client shows a late message as new. The second case needs no attacker.

**Cause.** A ban is placed before its tips, so that nothing waits for a flood. Without them, a node cannot tell the events that lead to a tip from a branch that was signed later.
It keeps talk, since withdrawing honest talk is worse. It keeps no unnamed action on others, since a backdated ban is worse.

**Fix.** None was built. The node holds the same ban and the same message whether the missing tip leads to that message or not, so with cuts as they are, every rule errs on one side.

- *Waiting for the tips,* as `6803a93` did, binds nothing at all meanwhile, and holds up the moderator's talk.
- *Keeping what a node had placed before the ban* would be nearly exact. But if a tip never comes, nodes would differ for good.
- *Left to try:* a cut that also holds a digest of all that it keeps, such as a Bloom filter or a Merkle root with proofs. That changes the format of events, and browsers would have to check it.
