# H3. Readers stayed at a gateway whose disk was full

- **Status:** fixed
- **Found by:** the outside review that made the list of bugs
- **Test:** `HostApiTest`, `roaming.test.ts`: "a page that only reads leaves a gateway that is …"
- **Cost:** the client API gains `fitness`; a hidden page probes every 30 s, and a page at an offline host asks each other host every 15 to 30 s

**How it showed.** An urgent announcement had not come after 100 s.

**Cause.** A page moved only when a write of its own was refused.

**Fix.** A host says how fit it is: hung, full, alone, offline or well. A page asks the others, without signing in, and goes to one that is strictly fitter: within seconds from a hung or full host, and after 15 to 30 s from one that is cut off. A home server with no gateway counts as alone, so that it draws nobody away from the venue. The reproduction passed when it was run again.

**Review.** The change was read, and no fault found. A test fails when the fix's key line is taken out. No new attack was run.
