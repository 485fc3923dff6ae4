# T3. Twenty busy seconds cut a side room off for fifteen minutes

- **Status:** fixed
- **Found by:** the outside review that made the list of bugs
- **Test:** `BusyVenueTest.aSideRoomIsNotCutOffWhenThePhoneInItsDoorwayTurnsToItsFeeder`
- **Cost:** more connections while broadcasts are swamped

**How it showed.** Twenty phones behind one in a doorway got no new talk after a burst in other rooms.

**Cause.** That phone ignored broadcasts for 15 minutes, but still advertised itself as a listener, so nobody dialled it.

**Fix.** It stops advertising as one, and listens again 30 s after the load. The reproduction passed on four seeds.

**Review.** The simulated reproduction holds on a fresh seed, with all the fixes to sync together.
