# W72. On a thin line, an open page stopped receiving once a large backlog had come

- **Status:** fixed
- **Found by:** a tester of the clients
- **Test:** "a sync that takes 100 s on a thin line is read to its end", in `roaming.test.ts`; `HttpLimitsTest.aClientThatKeepsReadingIsNot`, `aLargeAnswerIsCompressedForAClientThatTakesThat`
- **Cost:** a node compresses answers of 128 KiB or more; a slow reader can hold its response for longer, within the same bound on all of them together

**How it showed.** A page followed two rooms over 100 kbit/s, and a hall came back with 2,000 messages. The page asked for the same sync of 700 to 850 kB again and again, hung up after 40 s each time, and showed nothing new.

**Cause.** Deadlines were for a whole answer, even while its bytes were arriving. The page had 40 s, the node has 60 s, and matrix-js-sdk has about 110 s. A try that failed left the next one just as large.

**Fix.**

- The app and the status page give up only on silence, in every request. A large request gets more time to leave.
- A probe that is late does not make the page leave a host whose answer is still arriving, since on a thin line it waits behind that answer.
- The node waits for as long as its client takes 32 KiB a minute.
- The node cannot move a stock client's deadline, so it compresses large answers.
