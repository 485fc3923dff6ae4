# uc1b. A node without a tombstone can cache an erased file

- **Status:** open
- **Found by:** a review of the fix of [uc1](uc1-erased-file-comes-back.md)
- **Test:** `FileErasureTest.aNodeThatHasOnlyEverHadTheStubTakesNoFileFromOneThatKnowsOfNoDeletion`
- **Cost:** none

**How it showed.** In virtual time, a gateway that came after the erasure was asked for the file's old address. It got the file from a phone that had not heard of the deletion, and so would serve it for a day.

**Cause.** A stub names no blob, so neither of them can know. By the code, a node also lacks the tombstone if it had only cached the file and was killed just after the erasure.

**To try.** Servers could tell the asker of their tombstones. Merely ending the search at each tombstone would not stop a holder that is the asker's neighbour, and would hide a forwarded file behind a phone that lacks the second message.
