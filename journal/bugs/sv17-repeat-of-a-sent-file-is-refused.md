# sv17. The repeat of a confirmed send was refused if it had a file

- **Status:** fixed
- **Found by:** an outside test of the servers
- **Test:** `FileServingIT.aRepeatIsConfirmedAfterAFailoverAndTheStandbyErasesItsFiles`
- **Cost:** none measured

**How it showed.** After a failover the repeat got "Upload it again", which doubles the message.

**Cause.** The file and the quota were checked before the transaction was looked up.

**Fix.** Neither refusal is given for a transaction that has made an event.
