# sv6. A failover hid a phone's file

- **Status:** fixed
- **Found by:** an outside test of the servers
- **Test:** `FileCustodyTest.aPhonesFileGoesOnToASecondServerButNotToEveryHall`
- **Cost:** with one active home server, each file that a phone hands to it crosses one hall's line

**How it showed.** A phone handed a file to the home server, and went off. After a failover, every download got 504.

**Cause.** The home server passed on only what was uploaded to it.

**Fix.** A home server offers every blob until a second server has signed for it: first the server that it came from, then another home server, then one gateway. Whichever server holds the lease fetches what it lacks, as in [sv5](sv5-files-do-not-come-back.md).

A file that has no second server is the matter of [ua1](ua1-file-stranded-on-the-standby.md).
