# xd4. An upgraded or restored server knew no gateways once it lost its store

- **Status:** fixed. It was a gap in the fix for [se8](se8-a-phone-makes-a-lost-home-whole.md)
- **Found by:** an outside test of that fix, on real processes
- **Test:** `KnownServersTest`
- **Cost:** a server reads every enrolment once, at its first start with new or upgraded marks. One more record in `keys/order`

**How it showed.** The home server was upgraded, ran for 15 s with the gateway's line down, and lost its store. A phone dialled it. With 8 of 6,440 events it said that it was up to date, and signed a closing that put a member out.

**Cause.** A server entered the marks when its enrolment was newly placed, or when it connected. Those that the store already held were read only once a loss was open, when the store was gone. The marks of an earlier release name no server, and a backup has no marks.

**Fix.** `KnownServers` lists the store's servers at once unless the marks say that this has been done, and then says so in them.

| Option | Why not |
| --- | --- |
| Read the store at every start | It is one query for each user, which every restart and every takeover would wait for |
| Read it if the marks name no server | A kill in the middle of the list would leave it short for good, and a server that is alone would read at every start |
