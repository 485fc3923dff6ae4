# R40. A user whose entry was removed while the default level was raised elsewhere could not use the new default

- **Status:** fixed
- **Found by:** the project's own tests, run by a developer
- **Test:** `ConcurrentLevelsTest.whoeverLosesAnEntryWhileTheDefaultIsRaisedCanUseTheNewDefault` and the five cases after it; `HonestAuthor.hasLevelFor` in every random history
- **Cost:** a change of protocol; such a user's events name two more ids

**How it showed.** The random stories check that whoever the levels in force allow to act is not refused, and found this.

**Cause.** It came with [the merging of concurrent changes](h2-r2-n3-levels-replace-each-other.md). An event takes its sender's level from the one change that it cites. The change that raised the default still listed the user, and
the one that removed the entry had the old default. In the same way, nobody could ban a user whose entry was removed while the default was lowered.

**Fix.** An event may claim the default of the levels that it cites, by naming in `after` levels that do not list its sender (section 5 of the protocol). Either of the two may be out of date. So the sender must really have had that level
just after the later of them, and every later demotion binds as usual. A subject whom some named levels do not list counts as having the lowest default among them.

A late change can now alter a verdict merely by its place in the order. So when the order of the changes differs between two resolutions, `Flips` also reads the users whose entries they set, or the whole room if they set a right or the default.

The check in `HonestAuthor.hasLevelFor` no longer leaves anyone out.

**Review.** A muted user cited and named every combination of the levels before and after the muting, and could not post. Once his entry is removed, he can cite a right that was raised while he was muted.
So can every unlisted user ([section 9.1](../../docs/protocol.md#9-what-the-rules-do-not-prevent)).
