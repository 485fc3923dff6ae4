# ug5. A home server whose folder was only moved says that it is catching up

- **Status:** partly fixed
- **Found by:** an outside test of the fixes
- **Test:** `CutGuardTest.orOnlyOnce`; the limit: `aHomeServerWhoseFolderWasOnlyMovedTakesTalkButClosesNoRoomForAQuarterOfAnHour`
- **Cost:** none
- **Known issue:** a home server whose folder was copied elsewhere says that it is catching up, and signs no closing and no act on the whole venue, until all its gateways have dialled it or 15 minutes have passed. Move the folder with `mv` within one disk, or revoke the gateways that are gone.

**How it showed.** The halls were packed away, and the only home server's folder was moved with `cp -a`. It never came level. Since it signed every repeated join meanwhile, 789 of them spent a badge.

**Cause.** [W17](w17-old-disk-signs-cuts.md) had a server that may have lost events wait for a gateway, without end.

**Fix.** The wait ends after 15 minutes, and a later restart does not bring it back. Repeated joins stop at half of a badge's share.

**Why the folder cannot end the wait sooner.** Stop the server, and copy its folder. In one story the copy is started a day later. In the other the original runs meanwhile, takes a hall's talk and is lost, and the copy is started at the same moment, with that hall cut off. The copy has the same bytes and the same times, and hears the same. So it waits in both stories or in neither, and in the second it would pass for level ([ug8](ug8-an-empty-gateway-makes-a-loss-good.md)). A wait costs time, and the other error throws members out.

**Considered, and not built.**

- *Waiting only for the gateways that were connected when the copy was made.* A copy that is made at night, with the halls off, is the likeliest one to be put back.
- *A second mark outside the folder, which says that this copy is the last one that ran on the machine.* It would not help a move to another machine, and is wrong if the server has run on another since.
- *A wait of about a minute.* Splits last for minutes.
