# ru2. A phone banned in a room that it had yet to fetch, or made it private

- **Status:** fixed
- **Found by:** outside tests of the rules (ru2), of the record (re4) and of the core (co2)
- **Test:** `CutGuardTest.aPhoneThatHasJustJoinedFetchesTheRoomFirst`, `BackfillTest.aStrangersCopyUnlocksNoBan`
- **Cost:** with no server near, a partial phone's ban waits for a keeper's answer

**How it showed.** A ban just after a join withdrew all 20 of its subject's old messages. A closing threw out every member.

**Cause.** The guard looked only at rooms with a window, and there is none before the first page. It also took anybody's answer for a subject's last events, even a stranger's partial copy.

**Fix.** A room counts as fetched only once a keeper has proved it, and only a keeper's answer counts. Where a server is near, the poll of [sv1](sv1-ban-at-a-home-that-is-behind.md) holds the act up too.
