# cx19, ot17. An erasure leaves her push settings, or all her record after an upgrade

- **Status:** fixed
- **Found by:** an outside test of the clients and the operator's tools
- **Test:** `ErasureTest.soDoAllHerOtherNotesEvenIfAnEarlierReleaseHasLeftThem`
- **Cost:** a start looks once at the notes of those who are erased

**How it showed.** After an erasure, `push USER` stayed, with whom she had blocked and her browser's address. Someone who was erased under an earlier release kept her whole record.

**Cause.** The eraser knew of one note, and removed that only as it carried the order out.

**Fix.** `PersonalNotes` lists the notes that hold one person's data: her record's rows, her subscriptions and the rooms that she follows. The eraser goes by that list, and at a start also for each order that has left its queue. Nothing writes an erased person's record or subscription anew.
