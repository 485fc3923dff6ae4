# fk2, fk7, aq22, aq23. A talk lost its stars and questions, or was called cancelled

- **Status:** fixed
- **Found by:** an outside test of what other products' users have met, and of the app
- **Test:** `ProgrammeTest.aSessionsSlotsKeepTheirKeysThoughPretalxNumbersThemAnew`, `aTalkWhoseTimeCannotBeReadStaysAsItWas`, `aProgrammeThatRunsLateKeepsItsMarks`
- **Cost:** 25 bytes in a talk whose id has changed

**How it showed.** pretalx numbers a session's slots by their order, so a new or a dropped slot moved stars to other slots, or lost them (fk2). So did a new id (aq23). A duration of `00:90` cancelled a talk (fk7), and a delay of most talks took all marks away (aq22).

**Cause.** A talk's key was the hash of its id, and whatever had no key in the new version counted as cancelled.

**Fix.** `TalkKeys` matches the new talks to the earlier ones, surest evidence first: the id of a session that has one slot, the same billing in the same slot, a changed billing in the same slot, the id, and then the nearest in time with the same billing. The id is passed over while a session's number of slots changes. A talk whose id no longer gives its key notes the id's hash, so that it can later change its title and time at once. A talk that cannot be read stays as it was. Only talks that go, or move by over a week, count towards another programme.

**What failed.** The first version put the slot before the id for every talk. An outside test of the fix (xd1) moved a talk and gave its slot to the same speaker's new one, which took its stars. Two tours with stable guids that each slipped by an hour were swapped too. In the file that looks just like pretalx's renumbering, but for the session's `id`, which only a repeated session's slots share. So only those go by their slot first (`aSessionOfOneSlotGoesByItsIdWhateverTakesItsPlace`).
