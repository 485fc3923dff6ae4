# W64. With the internet down, a page could still take over 6 s to leave a dead host

- **Status:** fixed
- **Found by:** a reviewer, while attacking fixes that others had written
- **Test:** `roaming.test.ts`: "so is one that loses power while the page asks a silent one how fit it is"
- **Cost:** none measured

**How it showed.** A page at a host that is offline asks the others how fit they are. If one was silent, and the host in use lost power meanwhile, the page had not moved after 6 s.

**Cause.** The next probe waited for those answers, for up to 3 s. It also waited for the upload of events that wait, for up to 15 s. [P20's sum](p20-move-takes-over-six-seconds.md) left both out.

**Fix.** The probes go on meanwhile. The test failed before, and passes now.
