# ot12. A command that was interrupted left a whole copy of the history

- **Status:** fixed
- **Found by:** an outside test of the operator's tools
- **Test:** `RotationTest.whatAKilledCommandLeftGoesButNotWhatARunningOneUses`
- **Cost:** none

**How it showed.** SIGTERM to `harbor backup`, or Ctrl-C to `harbor archive`, left a store in a scratch folder. Nothing ever deleted it.

**Cause.** `Scratch` was deleted only by `close`.

**Fix.** A shutdown hook deletes it. It renames the folder first, since the command is still running, and a restore could otherwise move a half-deleted folder into place. Each folder holds a lock, and the next command deletes those beside its own that nobody holds. A backup's draft now lies in that folder too.

**What is left.** After SIGKILL or a power cut the copy stays until the next such command. One that an earlier release left has no lock, and is not touched.
