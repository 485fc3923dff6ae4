# P32. A recovering node that crashes just as it confirms a message refuses its user again

- **Status:** open
- **Test:** `RecoveryTest.norAfterACrashJustAsItsMessageIsConfirmed` (expected to fail)
- **Cost:** none measured
- **Known issue:** if a node that has lost its disk crashes just as it confirms its user's first new message in a room, it can refuse that user as "catching up" for up to another minute. Nothing is lost. Try again.

**How it showed.** With real processes, in a run of the outside check that killed each recovering node at its first confirmation. Nodes that came back alone refused every post in that room until they had company again.

**Cause.** [The fix of P23](bug-n22-p23-refusal-after-a-freeze.md) notes the rooms in which the node has signed. It hears of a room only after the message's commit (`Submission.sign`), and writes the note in the next one (`Recovery.write`). Its test lets two seconds pass before the restart.

**Fix.** None yet. The note belongs in the message's own commit.
