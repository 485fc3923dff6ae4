# cn13. A restarted bot was given no rooms

- **Status:** fixed
- **Found by:** an outside test of clients and push
- **Test:** `BotTest.getsTheFullStateThoughAReadingIsDue`
- **Cost:** none

**How it showed.** Its sync with `full_state` had the state of none.

**Cause.** A reading that was due took the place of the answer, and a client asks for the full state only once.

**Fix.** The reading waits for the next sync.
