# xf3. A speaker's withdrawal with no appointment makes her earlier marks count

- **Status:** fixed
- **Found by:** an outside test of the fix of [cx1](cx1-appointment-counts-backwards.md). `7b257e14` has it too
- **Test:** `StageTest.aWithdrawalWithNoAppointmentMakesNobodyASpeaker`
- **Cost:** none

**How it showed.** Ann reacted with 🆗 to her own question. An organiser wrote an empty speaker's setting for her, though she had never been appointed. Her question was then on the screen, at a home server with the whole history. The app offers **Withdraw** only for a present speaker, so it takes the API.

**Cause.** `Terms.ofSpeaker` takes a first write that is no appointment for the end of a term that began with the room, also where the node has no window.

**Fix.** It assumes that only while the node has a gap in the room.

**What is left.** A phone with a window still counts those marks until its gap is filled.
