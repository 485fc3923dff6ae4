# KC2. A power cut, a change of owner or a standby's keys made a whole store look old

- **Status:** fixed, with se3 (the same on a gateway in an outage), ot14 (`harbor install` on a stopped node) and ot13 (a standby)
- **Found by:** the audit under load, and traced by an outside test of the servers and of the operator's tools
- **Test:** `StoreAgeTest`
- **Cost:** at first, an old folder that was written over the present one went unnoticed. That was [xd3](xd3-a-folder-written-back-passes-for-whole.md), which is fixed

**How it showed.** After a quiet minute, one message and a power cut, a server with all its events waited for gateways that were packed away, and refused bans from the venue. A gateway did so for the whole outage. A `chown -R` did the same with no power cut, and so did a standby that had been given a copy of `keys/`.

**Cause.** `keys/order` held the time of its last write, and a start compared that with the inode's time of change. A power cut keeps the new time of change and loses the unsynced bytes, so the difference was the time between two writes, which has no bound. Any change of owner, mode or links moves that time too. A standby's copy had another inode, though its store is the very same database.

**Fix.** No time of change is read, and both tolerances are gone. A store is old only if the count beside the keys is beyond its own, or if that file is provably a copy, because its inode or its time of birth is not the one that it records. Under PostgreSQL the store is not in the folder, so only the count is used.

| Option | Why not |
| --- | --- |
| Sync before the first write after a pause | It mends the power cut, and not `chown` |
| Forget the file's identity too | It is simpler, and a moved folder would no longer wait (ug5). But an old folder that is put back would then call itself whole and sign closings, which is worse than a wait |
| Keep the inode alone | ext4 gives a deleted file's inode to the next new one, so `rm -r` and `cp -a` can leave it the same. The time of birth covers that, where the JDK reports it |
