# ap6. A direct conversation looked alive after the other had left

- **Status:** fixed
- **Found by:** an outside test of the app
- **Test:** `PrivateTalkIT.onceTheOtherHasLeftTheNotesSayThatNobodyReads`
- **Cost:** none

**How it showed.** The other person declined or left. Messages still said "Reached the home server", and nobody would read them.

**Cause.** A direct conversation shows no joins or leaves, and keeps its partner's name.

**Fix.** A note above the timeline says that nobody will read it. It rests on the departures that the browser has noted, so it outlasts a reload.
