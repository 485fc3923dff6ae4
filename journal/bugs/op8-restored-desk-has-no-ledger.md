# op8. A restored desk had lost its ledger

- **Status:** fixed
- **Found by:** an outside test of the operator's tools
- **Test:** `BackupTest.aDesksLedgerComesBackAndIsMarkedAsOld`, `DeskTest.aRestoredDeskFindsItsWalkInsAndRisksNoNumber`
- **Cost:** a restored desk issues no badges: an organiser adds a new desk for that. Backups hold walk-ins' names and emails

**How it showed.** Its walk-ins and its waiting retirements were gone.

**Cause.** The backup left the ledger out.

**Fix.** The ledger is saved, and comes back in a new folder.

**Not chosen.** Skipping ahead in the range. Nobody knows how many badges were printed after the backup, and two restores of one backup would skip to the same number.
