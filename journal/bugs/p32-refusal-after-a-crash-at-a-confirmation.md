# P32. A recovering node that crashed just as it confirmed a message refused its user again

- **Status:** fixed
- **Found by:** the independent check of the promises
- **Test:** `RecoveryTest.norAfterACrashJustAsItsMessageIsConfirmed`
- **Cost:** none measured

**How it showed.** With real processes, in a run of the outside check that killed each recovering node at its first confirmation. Nodes that came back alone refused every post in that room until they had company again.

**Cause.** [The fix of P23](n22-p23-refusal-after-a-freeze.md) notes the rooms in which the node has signed. It heard of a room only after the message's commit (`Submission.sign`), and wrote the note in the next one (`Recovery.write`). Its test lets two seconds pass before the restart.

**Fix.** The note is written in the message's own commit. The run with processes was not repeated.
