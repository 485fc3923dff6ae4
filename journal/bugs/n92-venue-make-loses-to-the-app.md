# N92. `venue make` fails to change a topic that was set in the app after a promotion

- **Status:** partly fixed
- **Found by:** a tester of the operator's tools
- **Test:** `VenueMakeTest.aTopicFromTheFileReplacesOneFromTheAppButARerunDoesNot`, `soItDoesWithNoNodeAtHand`; `SettingsTest`
- **Cost:** None: the repeated settings are gone

**How it showed.** An organiser promoted a moderator and set the topic in the app. She then changed the topic in the venue file. `venue make` succeeded, and the room kept the app's topic.

**Cause.** Of two settings, the one that cites later levels wins, and the venue's folder knew only its own levels. A room whose order ran ahead of the laptop's clock had the same effect.

**Fix.** `venue make` tries its events on a copy of the history of each server that was started in the folder, or of the one named by `--history`. A setting that loses there is signed again, citing that node's levels (`OverruledSettings`), unless the app's change came after the file's. So a plain rerun reverts nothing.

**What is left.** Levels are cited by their hash, which the folder can learn only from a node. New levels of its own would not help, since the creator's come first among concurrent ones. Nor would a later time, which only breaks ties between settings that cite the same levels (`RoomState.settle`). So under the present rule, no event that the folder can sign alone outranks the app's. Two ways remain, and neither is small:

- Order settings by time alone, or put the creator's first. That changes which setting holds in histories that exist, so every node would need the new rule at once, and every store a migration. The first would also let a setting from before a change of levels win by a fast clock, and the second would keep moderators from changing a topic.
- Have `venue make` fetch the levels from a running server. It has no client for that and no login, and with no server in reach the case would remain.

**Review.** A tester found that a stopped server's history silenced the note, though it lacked the app's change, and that a damaged one made the command fail. Only a server that is running and up to date now counts, and damage is only noted: `aStoppedServersHistoryIsNotTakenForAllThatTheAppHasDone`, `aDamagedHistoryInTheFolderIsOnlyNoted`.

**The second fix.** The rule changed: among version 3 settings the last in order wins, and old ones keep their order among themselves, so no store needed a migration. `OverruledSettings` is deleted. [The decision](../venue-folder-and-the-app.md) has the rest.

**What stays after that.** With no history at hand, a changed topic still loses to an earlier one from the app while the room's order runs ahead of the laptop's clock. The folder cannot know of that lead. A time far enough ahead to win in any case would put the whole room's order ahead, and would beat topics that really are later.

**A replacement with no history at hand.** It got no bans, with only a note. The first fix refused only if the old badge was revoked by a history, and took `--keep-nothing` for proof that the badge was never used. It is no proof: a banned badge can be revoked so too. The command now refuses every replacement without a history, unless it is given `--force`. A badge can thus still be corrected before any server exists (`ReplacementBadgeTest.noBanIsLostWithABadgeThatWasRevokedWithoutAHistory`).
