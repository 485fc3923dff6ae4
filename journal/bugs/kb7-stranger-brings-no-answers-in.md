# KB7. A stranger who walked to a cut-off group did not bring its talk in

- **Status:** partly fixed
- **Found by:** the project's own simulations
- **Test:** `FerryTest`; expected to fail: `FerryTest.aStrangerBringsTheTalkInOnHerFirstVisit`
- **Cost:** a walker fetches the recent talk of the rooms that a group wants, up to 1,000 events of each. Each end serves four walkers at a time
- **Known issue:** In a busy venue, a stranger who walks to a group that is cut off brings its talk out on her first visit, and the answers in only on her next. Nothing is lost meanwhile.

**How it showed.** In a busy venue, walkers brought a field's talk out, and the answers waited for a member or a link.

**Cause.** Nobody near the servers knew which rooms the field wanted.

**Fix.** [Ferries](../ferries.md). They had been left out because every phone that lost its network asked for the list of rooms. Now only a partial phone does, and only if most of its peers are not ones that it had near a server.

**What is left** is at the end of that entry. Above all, a walker's first visit brings nothing in.

**Why the first visit cannot be mended in every venue.** She must hold the talk before she leaves, and nothing tells the venue who will leave, or for whom. So every phone would have to hold all talk that any absent member lacks.
In `walkers` that can be ten messages of 200 bytes a second. A copy for each of 300 phones is 600 kB/s, on a channel of 125. One broadcast for all is 2 kB/s before repairs and relays, and a real phone's radio broadcasts 2.25.
[That flood](../stopping-the-flood.md) is what earlier releases did, and it lost messages. Where spare air does carry everything, the first visit works.

**What could still be tried.** Between those two, a server could push only the small rooms for which it has lately lost a subscriber. It cannot tell a cut-off member from one who has gone home, so the gain is doubtful. It was not built.
