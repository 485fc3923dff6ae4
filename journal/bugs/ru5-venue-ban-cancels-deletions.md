# RU5. A ban from the venue cancelled its subject's own deletions

- **Status:** fixed
- **Found by:** an outside test of the rules of rooms
- **Test:** `ErasureTest.aBanFromTheVenueCancelsNoneOfItsSubjectsOwnDeletions`
- **Cost:** none

**How it showed.** A text that its author had deleted before her ban never left the disk, and organisers could still read it.

**Cause.** Such a ban keeps only acts on others, so her own deletion was revoked, and was no order in force.

**Fix.** Her own deletion stays in force for erasure, unless the venue's key revokes it. No verdict changes. Naming such deletions in the cut was rejected, since it would not mend the bans that are already stored.
