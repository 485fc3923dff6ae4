# N116. `venue make --history` silently left the app's topic where a gateway's clock was ahead

- **Status:** fixed
- **Found by:** a tester of the operator's tools
- **Test:** `VenueMakeTest.soItDoesIfANamedNodesClockIsAhead`, `anUnchangedFileRevertsNothingAtANodeThatGotTheAppsTopicFirst`
- **Cost:** The history must be at hand in the run that changes the topic

**How it showed.** A lone gateway's clock was ten minutes fast. A topic was set in the app, and then changed in the venue file. `venue make` asked for a rerun with `--history`, which is the remedy for [N92](n92-venue-make-loses-to-the-app.md). The rerun changed nothing, and said nothing.

**Cause.** A rerun must not revert what the app changed after the file did, and it told which came first by the two events' times. The app's earlier change had the later time.

**Fix.** A run with `--history` also goes by the order in which the two events reached that node, which needs no clock. If it leaves the app's setting, it says so. A run without `--history` is as before.

**What is left.** A node that got the file's change first, such as one that was started later, cannot show that the app's was earlier. Name the gateway at which the topic was set.

**That fix was wrong, and is replaced.** After a gateway's outage the order of arrival is arbitrary, and a rerun with an unchanged file reverted the app's later topic in four rooms of eight. A changed topic now takes a time beyond the one in force, and [an unchanged file signs nothing](../venue-folder-and-the-app.md).
