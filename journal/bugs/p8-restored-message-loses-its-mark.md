# P8. A host said "left this device" or "reached home" of an event that no other node could show

- **Status:** fixed
- **Found by:** the outside review that made the list of bugs
- **Test:** `BackupIT.aRestoredMessageThatNeverLeftItsNodeIsStillSaidNotToHave`, `BrowserKeyTest.anEventThatCameFromAnotherNodeAndStillWaitsIsNotSaidToHaveLeft`
- **Cost:** a restore into a running node writes a second file, `restored-unsent.events`

**How it showed.** After a restore into a running node, messages that had never left it lost their mark. An event that still waited for its needs was said to be at home.

**Cause.** A node takes an event of which it has no record to have come from another node. A restore handed over no records, and nobody asked whether the event could be shown.

**Fix.** A restore hands over the events that never left apart, and the node records them as its own and seeks a receipt. An upload that waits is only on this device. The reproduction passed when it was run again.
