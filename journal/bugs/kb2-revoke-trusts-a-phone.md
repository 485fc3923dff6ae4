# KB2. `venue revoke --history` trusted a phone that held only its own rooms

- **Status:** fixed
- **Found by:** reading the code
- **Test:** `VenueCommandTest.norByAPhone`
- **Cost:** a venue with no server needs `--force`

**How it showed.** A revocation by a phone's folder withdrew all that its subject had said in other rooms.

**Cause.** The command asked only whether the phone had evicted anything. One that never fetched a room has not.

**Fix.** `HistoryDoubt` is the one judge of a folder for `venue revoke`, `venue make` and `venue badge`, and it takes only a server's.
