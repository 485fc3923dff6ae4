# se13. A closing was signed on an answer that was cut short

- **Status:** fixed
- **Found by:** an outside test of the servers, on real processes
- **Test:** `CutGuardTest.aClosingWaitsForAJoinThatDidNotFitAnAnswer`
- **Cost:** 16 bytes in such an answer. In a room with more state than fits one, a closing also waits while a server in reach lacks some of the older state, and for up to a minute after that

**How it showed.** After an outage a gateway held 30 joins that the home server lacked, and had just fetched 1,100 later ones from it. A closing at the home server put 25 of the 30 out for good.

**Cause.** An answer to the poll names the latest 1,024 state events, and on a local network or a radio far fewer. The asker had all of those. The answer said that it was cut short, but only a phone's act on the whole venue read that.

**Fix.** An answer that is cut short carries a checksum of the tips that it leaves out, and the time of the latest (`Remainder`). A closing or an act on the whole venue waits until the node's own tips up to that time have that checksum. A server that answers for others, and cannot match theirs, sends one that nothing matches.

| Option | Why not |
| --- | --- |
| Wait until level with that server's log | Phones read no logs, and under a backlog in other rooms it waits far longer |
| Ask for page after page | 20,000 joins are 400 round trips on Bluetooth |

**What failed.** The first test used a thin line, as the script does, and passed without the fix. The test now stops all events on the line and lets only the poll through.
