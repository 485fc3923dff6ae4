# ap10. A notice went on saying that someone could read after she was removed

- **Status:** fixed
- **Found by:** an outside test of the app
- **Test:** `PrivateTalkIT.onceTheOtherHasLeftTheNotesSayThatNobodyReads`
- **Cost:** none

**How it showed.** Someone was invited to a sealed room, and removed. The notice of her device stayed.

**Cause.** A notice stayed until it was dismissed.

**Fix.** The notices leave out whoever has gone.
