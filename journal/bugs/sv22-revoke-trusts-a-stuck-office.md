# sv22. `venue revoke` trusted an office whose home server was full and behind

- **Status:** fixed
- **Found by:** an outside test of the servers
- **Test:** `CutGuardTest.anOfficeIsNotLevelWhileAHomeServerIsFull`
- **Cost:** the commands and the desk refuse while any home server is full or behind a gateway. `--force` overrides that for the commands

**How it showed.** The office held all that its full home server did, and called itself level. The revocation withdrew 50 messages that the other home server had.

**Cause.** A node knew only of its own neighbours.

**Fix.** Home servers tell one another and their gateways when they may lack something, and the file `behind` takes that in.
