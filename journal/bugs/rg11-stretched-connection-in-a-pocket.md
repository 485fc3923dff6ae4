# RG11. A connection that a walk had stretched doubled a silent floor's traffic

- **Status:** fixed
- **Found by:** the project's own tests
- **Test:** `BluetoothTest.soDoesAPhoneThatScansLittleButMuchLater`, `ExtrasTest.aFloorWithWalkersAndPocketsFallsQuiet`, `ExtrasTest.soItDoesIfPhonesStartWithOnlyTheirOwnRooms`
- **Cost:** two groups that only such connections join can be left with fewer of them. A sound spare connection to a phone that seldom advertises may be closed and dialled anew

**How it showed.** The floor's idle traffic was about 390 B/s on most seeds, and 900 on one in 16, for a limit of 840. So the gate came and went with every change. Sync sent 60 B/s of that, and nobody dialled.

**Cause.** At the edge of its range a radio repeats each greeting dozens of times. Only a listener closed such a connection, since only it scans enough to miss the other end.

**Fix.** Any other phone does so after 400 s of scanning. On 34 runs the worst was then 592 B/s.

**What failed.** The kept scenario `two-tables` has two pairs that only stretched connections join, and then restarts a phone of each. It lost a message with each of the first four rules.

| Rule for closing | Seeds that lost one |
| --- | --- |
| Any that the mesh's beats do not take | The kept one |
| And it is the phone's only stretched one | 7 of 10: after the restart the last one was, and the beats had not moved to it yet |
| Those that are half way there count too | 12 of 20 |
| It has been the only one, and spare, for a minute | 1 of 20 |
| And the phone sights four others | None, but the floor missed on one seed |
| And the phone sights two others | None, nor with three or five at each table |
