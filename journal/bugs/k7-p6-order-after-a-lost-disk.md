# K7 (P6). After an old or empty disk, a node put its new messages before its earlier ones

- **Status:** fixed
- **Found by:** the outside review that made the list of bugs
- **Test:** `WrongClocksTest.aPhoneRestoredAloneFromBeforeTheRoomsClockJumpedKeepsItsOrder`, `aWipedPhoneDoesNotAddASlowClocksErrorToTheRoomsClock`, `aWholeDeviceFromABackupWaitsAMinuteForSomebodyToTellItWhatItMissed`
- **Cost:** a new file, `keys/order`, and one more sync for a commit that signs, at most once a second for each room; a node from `harbor restore` that is alone refuses messages for a minute

**How it showed.** Ben's clock was ahead. Ana posted, was put back to an earlier copy of her store, and posted again while alone. Every node showed her second message first.

**Cause.** The room's order clock was kept only in the store. A node that knew of the loss guessed it from others' events, which added a slow sender's error to the room's clock, and so caused the next case.

**Fix.** Beside its keys a node keeps, for each room, a time beyond all that it has signed there, for itself or for a guest (`OrderMarks`). That is synced before the event is committed, and after a start nothing earlier is signed. It is a time and not a lead over the wall clock, so a clock that was set back does no harm either. It is set a second ahead, so a busy room does not pay for each message. The guess is now used only if that file was lost too.

`harbor restore` makes a folder with no such file. It notes that in the store, and the node then signs nothing until a neighbour has brought it up to date, or [its minute](k6-refusals-without-end.md) is over. The reproduction with real processes passed, and so did the one in virtual time.

**Where no fix can exist.** Take two runs. In the first, a device is copied whole, hears a fast clock, signs "First", is put back from the copy, and signs "Second" while alone. In the second it is copied, switched off, put back, and signs "Second" at the same moment. Its disk, its clocks and all that it hears are the same in both, so it signs the same bytes. An event's place in the order is fixed by its bytes and those of its needs, and the fast clock may have put "First" beyond any place that those bytes give. So it must either refuse for as long as it is alone, or sometimes be out of order. Harbor refuses for a minute when it knows of the restore.

**Review.** Without the marks, the test over random faults still passed, since other things kept its clocks from going back. Its new seeds set a clock back during a reboot that loses the store. Eight of those twelve fail without the marks, and none with them. The test of a restore fails without its wait. A restored host with a wrong clock [was still exposed](p22-restored-host-forgets-its-correction.md), and is mended.
