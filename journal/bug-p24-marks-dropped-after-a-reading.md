# P24. After a restart, a stock client marks only the last of the unsent messages that it has read again

- **Status:** open
- **Test:** expected to fail: `StockGapTest.everyUnsentMessageThatIsReadAfterARestartIsMarked`
- **Cost:** none measured
- **Known issue:** in Element and other clients of matrix-js-sdk, messages that are sent just after the node restarts may lack the mark "only on this device" although they have not left. The last of them has it, and Harbor's own app marks them all.

**How it showed.** In the outside check, on seed 4201. A phone restarted alone and confirmed ten posts before its stock client had synced again. The client read the room again, and marked only the last of them.

**Cause.** The sync after a reading is `limited`, and has the end of the room. `SyntheticEventJson` puts each mark straight after its message, or first if the message is not there. From such a timeline matrix-js-sdk drops all that comes before the last event that it knows.
The tests' model of that client, `StockScreen`, counted the marks that it dropped. It no longer does.

**Fix.** Not yet tried: in a `limited` timeline, put the marks after the last event.
