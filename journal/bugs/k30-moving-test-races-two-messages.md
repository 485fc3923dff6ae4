# K30. `MovingIT` could fail by a race between two of its messages

- **Status:** fixed
- **Found by:** a run of the project's own tests
- **Test:** `MovingIT.aBanWaitsForTheMessagesThatTheModeratorHasSeen`
- **Cost:** none

**How it showed.** On a loaded machine, the test found "Hello" before "Welcome".

**Cause.** It had a gateway say the one without waiting for the browser to send the other, and then asserted their order.

**Fix.** It waits for the first. No assertion has changed.
