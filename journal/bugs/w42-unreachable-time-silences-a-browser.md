# W42. A hostile host's time could silence a browser in a room, or cost all its later messages their order

- **Status:** fixed
- **Found by:** a reviewer, while attacking fixes that others had written
- **Test:** `roaming.test.ts`: "a time beyond what an event can hold is not signed", "messages keep their order, and show once…"
- **Cost:** none measured

**How it showed.** After a draft with an advance of 2^64, no message went out at an honest host. After a time that was merely out of reach, each new page waited two minutes, and then kept no order at all.

**Cause.** The first time gave a `not_before` of more digits than a host reads, which is a final refusal. And giving up the order was noted in memory only, for the whole room.

**Fix.** The browser signs no time that an event cannot hold. Events that are out of reach are sent again (W12) and marked in the durable log, and later ones follow the last that is not marked. Both tests failed before, and pass now.
