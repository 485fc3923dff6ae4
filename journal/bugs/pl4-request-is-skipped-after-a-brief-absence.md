# pl4. A phone that had been off the Wi-Fi for seconds waited half a minute for what it had missed

- **Status:** fixed
- **Found by:** the project's own tests on real processes
- **Test:** `BriefAbsenceTest`, `ProcessesIT.eachStepDoesToARealProcessWhatItSays`
- **Cost:** on an idle Wi-Fi connection, an event that really was on its way may come twice

**How it showed.** Two phones left a Wi-Fi without multicast for 7 s, in which a ban was made. On about half of 40 simulated seeds, one of them got it only 30 s after its return, or later.

**Cause.** The gateway had pushed the ban into the dead connection. When the phone asked for it, the gateway took it for still on its way, and said nothing. A request on a connection is not repeated until it has stalled.

**Fix.** On a Wi-Fi connection with nothing queued, a first request for such an event is served. All 40 seeds now take a second or two.

**What failed.** The first guess was that the gateway left the ban out of its offer as news, and the second that only the check of its queue skipped it. Neither change moved a figure by itself.
