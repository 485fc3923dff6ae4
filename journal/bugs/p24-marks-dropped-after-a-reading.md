# P24. After a restart, a stock client marked only the last of the unsent messages that it had read again

- **Status:** fixed
- **Found by:** the independent check of the promises
- **Test:** `StockGapTest.everyUnsentMessageThatIsReadAfterARestartIsMarked`
- **Cost:** none measured

**How it showed.** In the outside check, on seed 4201. A phone restarted alone and confirmed ten posts before its stock client had synced again. The client read the room again, and marked only the last of them.

**Cause.** The sync after a reading is `limited`, and has the end of the room. `SyntheticEventJson` put each mark straight after its message, or first if the message was not there. From such a timeline matrix-js-sdk drops all that comes before the last event that it knows.
The tests' model of that client, `StockScreen`, counted the marks that it dropped. It no longer does.

**Fix.** In a `limited` timeline the marks come after the last event. The test failed before, and passes now.
