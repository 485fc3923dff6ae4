# rc1. A phone that had lost its store was catching up for as long as anyone talked

- **Status:** fixed
- **Found by:** an outside test that recorded clients' requests under faults
- **Test:** `WaitingEventsTest.aWipedPhoneCatchesUpThoughItOverhearsTalkInOtherRooms`
- **Cost:** none

**How it showed.** The phone had its rooms back in 4 s, and said for minutes that it was catching up. After each restart it held its sends for a minute.

**Cause.** Any event that could not be placed counted as proof of a gap. A partial phone overhears other rooms' talk, and never places that.

**Fix.** On a partial phone only the events of its own user and its own rooms count.
