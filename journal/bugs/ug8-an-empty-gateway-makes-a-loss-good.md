# ug8. An empty gateway makes a home server that has lost events pass for level

- **Status:** open
- **Found by:** an outside test of the fixes
- **Test:** expected to fail: `CutGuardTest.norDoesAGatewayThatHasNothing`
- **Cost:** none
- **Known issue:** a home server that has lost events calls itself level once it has met any one gateway, though another that is cut off may hold more.

**How it showed.** The only home server was put back to an old copy. The hall with the rest was cut off, and a spare gateway dialled. The server said that it was level.

**Cause.** [W17](w17-old-disk-signs-cuts.md)'s wait ends with the first gateway.

**To try.** Wait for every gateway that it knows of, within the same 15 minutes. One that is switched off would then cost that wait after each restore.
