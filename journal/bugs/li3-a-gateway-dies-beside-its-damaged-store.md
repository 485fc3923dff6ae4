# li3. A gateway died at every start beside its damaged store

- **Status:** fixed
- **Found by:** an outside test of the limits
- **Test:** `RestoredNotesTest`
- **Cost:** a salvage writes the notes to the disk once more

**How it showed.** A gateway of 2 GiB took in a damaged store of 634 MB, ran out of memory after a minute, and did the same after each start.

**Cause.** The events were spilled to a file, but people's records were held whole: once in the salvage, once as properties, and once more as restores that all began together.

**Fix.** The salvage hands each note to `SpilledNotes`, the file of the handover is written a note at a time, and the node reads it a megabyte at a time. The file's form is unchanged, so a handover that an earlier release left is taken in too.

**Not done.** A try that did not end is still made again at the next start. Passing it over would also leave a store untaken after a plain kill, and the node would then lack what only that store has. The index of a salvage still has an entry for each event (li10).
