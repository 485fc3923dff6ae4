# ot19. One ill-formed record stalls a restore for ever

- **Status:** fixed
- **Found by:** an outside test of the operator's tools
- **Test:** `OwnRecordTest.whatCannotBeReadIsSkippedAndTheRestOpens`
- **Cost:** none

**How it showed.** An earlier release took any content as `chat.harbor.choices`. With one such item, taking a store in never ended, and the log said nothing.

**Cause.** The item failed its whole note, which was tried again each second.

**Fix.** A note or an item that cannot be read is logged and skipped, from a backup, a partner or the store. Ill-formed choices and marks of an earlier release count as absent.
