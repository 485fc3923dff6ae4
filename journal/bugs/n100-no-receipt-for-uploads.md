# N100. A message that reached the home server by an upload or an import was never said to be there

- **Status:** fixed
- **Found by:** a tester, by reading the code
- **Test:** `CustodyTest.theHomeServerSignsForAMessageHoweverItCameThere`
- **Cost:** the home server's receipts, which are rationed as before, also cover its imports and its own guests' events

**How it showed.** A message had left its node, and a browser or a restore then brought it to the home server. Its node went on saying that it had not reached home, until a later event of its chain was signed for.

**Cause.** The receipts were worked out in the middle of a commit, after what had come from other nodes and before all else.

**Fix.** They are worked out last. The home server's own receipts do not move its guests' messages on, since what those lack is a second holder.
