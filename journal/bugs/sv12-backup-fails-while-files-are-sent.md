# sv12. `backup` failed while files were being sent

- **Status:** fixed
- **Found by:** an outside test of the servers, and one of the operator's tools (op14)
- **Test:** `FileServingIT.backupsWorkWhileFilesAreHandedOverAndBringThemToARunningNode`
- **Cost:** each file is hashed as it is saved

**How it showed.** Half of the backups ended with "no such file".

**Cause.** The pins were listed first and copied later, and a pin is renamed when its mark moves.

**Fix.** A pin's entry is written from its name. A blob that has gone, or is damaged, is left out with its pins. The folder is listed three times, since one listing may miss a file that is being renamed, and a pin is renamed twice at most.
