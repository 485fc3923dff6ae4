# Y101. Pocketed phones give up connections that they cannot make again

- **Status:** open
- **Found by:** a tester of the fixes
- **Test:** expected to fail: `OpenBugsTest.twoTablesAtTheEdgeOfTheirRangeStayInTouchThroughARestart`
- **Cost:** none, since nothing was changed
- **Known issue:** if two groups of pocketed phones have sat at the very edge of each other's Bluetooth range for seven minutes, one restart can part them until somebody moves closer. The messages stay on their senders' phones.

**How it showed.** Two pairs of pocketed phones connected, and then sat 17.5 m apart, with a range of 15 m and a fringe to 20 m. After 400 s they closed most of the connections between the pairs. One phone of each then restarted, and the pairs stayed apart in 4 of 7 runs as processes.

**Cause.** It came with a fix to [K9](bug-k9-fuzzer-extras.md), by which a phone gives up a connection to one that it has not sighted for 400 s. `Neighbourhood.mayGiveUp` protects only the connection that the mesh uses, and closes the spares even where they cost next to nothing.

**Fix.** None was tried. Left to try: give up a spare only if it loses most of its frames, or undo that fix, whose bug was only traffic when idle.
