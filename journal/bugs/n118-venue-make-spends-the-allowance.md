# N118. `venue make` spent the founder's allowance on levels, and then refused to run

- **Status:** fixed
- **Found by:** a tester of the operator's tools
- **Test:** `VenueMakeTest.anyNumberOfRunsCanAddAnOrganiser`; `OfficialJoinTest`
- **Cost:** The folder stops changing levels about a tenth sooner

**How it showed.** With ten organisers and 40 rooms, the thirtieth run that added an organiser failed: "this room cannot be made: this badge has signed all that it may". The room existed. No badge was issued while that organiser was in the CSV.

**Cause.** Each such run signs new levels in every room. Those are heavy, and badge u0 stops at a third of an organiser's allowance, like any other.

**Fix.** The folder signs no new levels once less than 4 MiB of its share is left, and says for each room that the newcomers must be promoted in the app. The run goes on, so badges are issued, and the rest of the share serves for rooms and topics. If that is spent too, the error says so.

**What is left.** The limit itself. Every node must use the same allowance, so it cannot be raised for u0 without a change of protocol. A second badge that signed for the folder would not be the rooms' creator, whose changes come first among concurrent ones and who cannot be demoted.

**The second fix.** An organiser's rights in a public room now come from [an official join](../official-joins.md), so adding one signs nothing. The reserve stays for runs that add moderators, which cost one change of levels in the room concerned.
