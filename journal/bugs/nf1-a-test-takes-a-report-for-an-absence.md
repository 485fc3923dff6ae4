# nf1. A test took a home server's report for its absence

- **Status:** fixed
- **Found by:** continuous integration
- **Test:** `MonitoringIT.aHomeServerThatDiesIsNamedByTheOther`
- **Cost:** the test waits up to 10 s longer

**How it showed.** The test failed once, waiting for the name of a restarted home server to leave the other's findings.

**Cause.** The test was wrong. A server in reach sends its own findings every 10 s, and they are shown under its name: "Spare: No gateway has connected yet." So the name was absent only between the opening of the stream and the first report, and the test passed only if it looked just then. On shared cores, half of the time with pauses, the same steps failed in 7 of 30 runs of up to four restarts each, always with that finding. No server stayed cut off.

**Fix.** The test waits until that report is shown and no finding of the first server's own names the second. After the second kill it asks for "is out of reach", since the report would satisfy a search for the name alone. A failure now quotes the findings.

**Wrong guesses.** The reserved port, a stale stream and a deadlock at the start were suspected first.
