# N119. In a half-upgraded venue, a change of levels stops the talk from upgraded nodes to the others

- **Status:** no fix exists
- **Found by:** a tester of the operator's tools
- **Test:** `ConcurrentLevelsTest.aBuildThatDoesNotMergeCanReadANewChange` (expected to fail)
- **Cost:** None
- **Known issue:** All nodes of a venue, phones too, must be upgraded together. Once a room's levels are changed with this build, a node of a build that did not merge such changes shows nothing more that is said in that room on upgraded nodes, and it refuses a `venue.events` that holds such a change, with its revocations. All of that comes once it is upgraded.

**How it showed.** The home server was upgraded from `6803a93`, and a gateway was not. An organiser promoted someone at the home server. Nothing that was said there in that room afterwards showed at the gateway, which stayed "catching up".
When `venue make` had made the change, the gateway refused the whole of `venue.events`. Everything came once the gateway was upgraded.

**Cause.** Since [H2](bug-h2-r2-n3-levels-replace-each-other.md) and [R67](bug-r67-upgrade-restores-undone-demotions.md), a `SET_POWER` ends with the levels that it replaces. The old build takes that for malformed, and every later event cites it.

**Fix.** None exists. The old build cannot be changed, and it lets one of two concurrent changes of levels undo the other, which is H2. So a build that mends H2 must either sign what the old one cannot read, or judge the same events otherwise. Neither gives all nodes the same history.

- *Sign the older form while an old node is about.* No node can know that, since the builds look alike and an old phone may be out of reach. And that form brings H2 back, with its lifted bans, for good.
- *Put `replaced` into an opaque event beside a change of the older form.* The old build would then go on showing talk, but under other levels than the new one, with other bans and deletions, and would not say that it is behind. The changes that are already signed would still stop it.
- *Raise the version, so that the builds refuse each other.* That stops all talk between them, and no longer only that of one room.

[Operations](../docs/operations.md#a-release) and the protocol now say that all nodes must be upgraded together.
