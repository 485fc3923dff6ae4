# W20. After a move, a message that the new host only lacked was shown as withdrawn

- **Status:** fixed
- **Found by:** the project's own tests, run by a developer
- **Test:** `session.test.ts`: "a message that the next node only lacks is not called withdrawn"
- **Cost:** none measured

**How it showed.** In `RandomFaultsIT`, at a gateway that had lost its disk and was alone, quotes read "Withdrawn: the room no longer counts it".

**Cause.** A message that is missing when the history is read again is marked until the node explains it, and that mark had the words of a withdrawal. A node that is catching up explains nothing.

**Fix.** Such a message is "not available here just now". The same run showed that this gateway answers "catching up", and not 404, to a reply whose target it lacks, so W1's minute of patience now runs then too.
