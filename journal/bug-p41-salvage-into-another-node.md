# P41. A salvage into another node called a delivered message unsent

- **Status:** partly fixed
- **Found by:** a tester of the fixes
- **Test:** `BackupIT.norIsOneFromTheBackupOfAnotherNode`
- **Cost:** none measured
- **Known issue:** if a gateway's damaged store is moved out of the gateway's folder before `harbor restore`, its guests' unsent messages come back without "only on this device". Rename the store within the folder, as docs/links.md shows.

**How it showed.** With real processes. A copy of a phone's store was handed to the same user's tablet, which said that a message was only on this device, though three nodes held it.

**Cause.** The command took every store's folder for the node's own, so this was [P35](bug-p35-restore-calls-carried-messages-unsent.md) again.

**Fix.** A store counts as the node's own if it lies in the node's folder, or records an event that this device signed there. The unsent events of any other are taken in as carried ones.

**What is left.** A tester found that this fix takes a gateway's own store for another node's if it lies outside the folder, since a gateway's own device has usually signed nothing. No test shows this yet.
