# sv20. A standby kept deleted files

- **Status:** fixed
- **Found by:** an outside test of the servers
- **Test:** `FileServingIT.aRepeatIsConfirmedAfterAFailoverAndTheStandbyErasesItsFiles`
- **Cost:** a standby that has files looks their messages up every 20 s, and reads the history before it deletes any

**How it showed.** A file stayed on the standby's disk after its deletion, and after the event's end.

**Cause.** Only the holder of the lease opened `files/`.

**Fix.** A standby sweeps its folder against a snapshot of the database, on a thread of its own. It deletes no blob that any message still names, since that may be one whose pin a kill has lost.
