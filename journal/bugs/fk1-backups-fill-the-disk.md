# fk1. The hourly backups filled the disk

- **Status:** fixed
- **Found by:** an outside test of what other products' users have met
- **Test:** `RotationTest`, `HourlyBackupIT`
- **Cost:** a small disk keeps fewer than a day's backups, and one with under 640 MB free gets none

**How it showed.** With 48 MB of files on a disk of 900 MB, pictures were refused from hour 7, and every backup failed from hour 18. The status page said nothing.

**Cause.** The unit deleted backups by age alone, and only after a good one.

**Fix.** `harbor backup --rotate` makes room first, from the oldest on, and never deletes the newest. It makes no backup that would leave the node under 640 MB. Earlier backups also leave as much free as they take, so that an hour's uploads fit on a large disk too. The file `backup-failed` is made before the work and removed after it, so the status page also learns of a backup that was killed.

**What failed.** The first version took every `harbor-*.zip` for one of its own, so an operator's `harbor-before-upgrade.zip` passed for the newest (xd5, from an outside test of the fix). Only dated names count now.

**Not done.** Each backup still has its own copy of the files. One shared copy would keep more backups, but a backup would no longer be one file that can be carried away.
