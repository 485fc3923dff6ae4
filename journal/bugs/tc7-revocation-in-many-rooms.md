# tc7. A revocation by a level server silently withdrew talk and bans that the server held

- **Status:** fixed
- **Found by:** an outside test of the operator's tools
- **Test:** `WholeCutTest`, `VenueCommandTest.aRevocationOfSomeoneInManyRoomsWithdrawsNothingThatTheHistoryHolds`
- **Cost:** such a badge cannot be retired at a desk. A node of an earlier release takes such a revocation to keep nothing, until it is upgraded

**How it showed.** An organiser had greeted in 300 rooms. Her revocation kept 256 messages, and undid her ban.

**Cause.** A cut has 512 tips, each device takes two in each room, and the oldest were dropped without a word.

**Fix.** The chains that do not fit go into *parts*: revocations of a device that does not exist. The true revocation has those as its tips, so it waits for them all, and keeps what they keep. That also holds for the badges of a stolen desk.

An organiser cannot sign parts. A retirement, at a desk or in the app, is refused if it would leave a chain out, and points to `venue revoke`.

**What failed.** At first the command only refused, and lost the same with `--force`. Several revocations of the badge itself could not serve as parts: each only takes away, so a node that had one would undo bans until the others came.

A node of an earlier release then hid all that was kept, and asked for no upgrade (ug3). A server now announces version 4 of the rules when it holds a part (`KeepTest.aPartOfARevocationComesWithWordOfTheNewRulesToo`).
