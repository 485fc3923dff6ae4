# P41. A salvage into another node called a delivered message unsent

- **Status:** fixed
- **Found by:** a tester of the fixes
- **Test:** `BackupIT.norIsOneFromTheBackupOfAnotherNode`, `aGuestsUnsentMessageIsMarkedAgainIfTheStoreIsTheGatewaysOwn`
- **Cost:** one small file in the store's folder

**How it showed.** With real processes. A copy of a phone's store was handed to the same user's tablet, which said that a message was only on this device, though three nodes held it.

**Cause.** The command took every store's folder for the node's own, so this was [P35](p35-restore-calls-carried-messages-unsent.md) again.

**Fix.** A store counts as the node's own if it lies in the node's folder, or records an event that this device signed there. The unsent events of any other are taken in as carried ones.

**Review.** A tester found that this fix took a gateway's own store for another node's if it lay outside the folder, since a gateway's own device has usually signed nothing. Its guests' unsent messages came back without their mark. A node stores its own enrolment before anything else, so a store now also counts as the node's own unless its first row is another device's enrolment. If that row cannot be read, nothing says whose the store is, and a needless mark is the lesser error: it goes with the first receipt.

**The guess is replaced.** A gateway whose store began as a copy of another node's was still taken for that node, and another's store with a damaged first row for its own. A node now writes its device's id to `store/owner` at each start, and that decides. A row in the database would have shared the damage. The guess remains only for a store that no such node has run on. Rename a damaged store within the folder, as docs/links.md shows.
