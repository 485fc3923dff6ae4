# N119. In a half-upgraded venue, a change of levels stops the talk from upgraded nodes to the others

- **Status:** fixed
- **Found by:** a tester of the operator's tools
- **Test:** `RulesVersionTest`
- **Cost:** None

**How it showed.** The home server was upgraded from `6803a93`, and a gateway was not. An organiser promoted someone at the home server. Nothing that was said there in that room afterwards showed at the gateway, which stayed "catching up".
When `venue make` had made the change, the gateway refused the whole of `venue.events`. Everything came once the gateway was upgraded.

**Cause.** Since [H2](h2-r2-n3-levels-replace-each-other.md) and [R67](r67-upgrade-restores-undone-demotions.md), a `SET_POWER` ends with the levels that it replaces. The old build takes that for malformed, and every later event cites it.

**Fix.** None exists. The old build cannot be changed, and it lets one of two concurrent changes of levels undo the other, which is H2. So a build that mends H2 must either sign what the old one cannot read, or judge the same events otherwise. Neither gives all nodes the same history.

- *Sign the older form while an old node is about.* No node can know that, since the builds look alike and an old phone may be out of reach. And that form brings H2 back, with its lifted bans, for good.
- *Put `replaced` into an opaque event beside a change of the older form.* The old build would then go on showing talk, but under other levels than the new one, with other bans and deletions, and would not say that it is behind. The changes that are already signed would still stop it.
- *Raise the version, so that the builds refuse each other.* That stops all talk between them, and no longer only that of one room.

[Operations](../../docs/operations.md#upgrading) and the protocol now say that all nodes must be upgraded together.

**Since version 3 of the rules** no node falls silent without a word. The old builds cannot be changed, so the frame's version was raised, and the upgraded node names whoever it refuses. For later changes there is the `RULES` act (`RulesVersion`). A node that holds a higher one from a staff badge asks for an upgrade, and a revocation of that badge takes it back.

A server announces only what is news: its version must be above the highest announced, and in version 3 the venue must have a room of version 2. One announcement from each server at each start would have put 41 needless events into every new venue.
