# RG17. A phone flooded the same hall once through each of its peers

- **Status:** partly fixed
- **Found by:** the project's own tests, after a change to sync had redrawn them
- **Test:** `ExtrasTest.venuesWithAllExtrasKeepEveryPromise`, seed 4
- **Cost:** if an answer from beyond such a peer comes too late by the longer way, it is missed until the next flood
- **Known issue:** In a silent hall, one late event can raise the idle traffic to 1.4 kB a second for two minutes.

**How it showed.** A floor of 30 took 1,564 bytes a second when idle, for a limit of 1,240. One phone had gained old events, and its alert set off 49 flooded queries, which became 978.

**Fix.** A peer from which a phone's own flood has come back, with no news and no failure, is not flooded through again in that round (`FloodedSweeps.noteEcho`).

**What is left.** On nine draws of that floor the mean fell from 1,106 bytes a second to 936. Two of the nine miss the limit, both before and after, so this gate has little margin. The rest is the sweep that every phone makes after an alert.
