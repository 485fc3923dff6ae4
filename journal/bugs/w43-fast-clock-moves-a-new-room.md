# W43. A room that a browser made at a host with a fast clock took its order from that clock

- **Status:** fixed
- **Found by:** a reviewer, while attacking fixes that others had written
- **Test:** `roaming.test.ts`: "a room that is made at a host with a fast clock…"
- **Cost:** none measured

**How it showed.** With the host's clock an hour ahead, the first message asked to be ordered an hour ahead.

**Cause.** Since W12 the browser works out each draft's time itself. It gave a creation the time of its clock, but a creation has the time 0.

**Fix.** It gives a creation the time 0. The test failed before, and passes now.
