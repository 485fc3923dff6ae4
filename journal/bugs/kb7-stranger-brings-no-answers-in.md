# KB7. A stranger who walked to a cut-off group did not bring its talk in

- **Status:** partly fixed
- **Found by:** the project's own simulations
- **Test:** `FerryTest`; expected to fail: `FerryTest.aStrangerBringsTheTalkInOnHerFirstVisit`
- **Cost:** a walker fetches the recent talk of the rooms that a group wants, up to 1,000 events of each. Each end serves four walkers at a time
- **Known issue:** In a busy venue, a stranger who walks to a group that is cut off brings its talk out on her first visit, and the answers in only on her next. Nothing is lost meanwhile.

**How it showed.** In a busy venue, walkers brought a field's talk out, and the answers waited for a member or a link.

**Cause.** Nobody near the servers knew which rooms the field wanted.

**Fix.** [Ferries](../ferries.md). They had been left out because every phone that lost its network asked for the list of rooms. Now only a partial phone does, and only if most of its peers are not ones that it had near a server.

**One of the group** who walked to the venue and back brought only her own rooms, since a root gives its list to visitors alone. She now fetches the rooms of the cargo that she brought out (`Outing`).
Word of the venue's network outlasted her walk back by up to 70 s, so she took the group for phones near a server. A ferry that has rooms now always asks.

**A first visit cannot be made sure.** Nothing tells the venue who will walk, so every phone would have to hold the talk of everyone who is away. On connections, 100 phones and one such message of 200 bytes a second take 160 kbit/s, and the load grows with both numbers. Spare air does this as far as it fits.

**A group with a Wi-Fi of its own** took that for a way to a server. [That is mended](../ferries.md#a-group-with-a-wi-fi-of-its-own). Two earlier attempts were tried on six layouts, of which all failed before.

| Attempt | Result |
| --- | --- |
| A phone whose query for its memberships no server answers counts as having no network | One of six passed. No subscriptions lead across a Wi-Fi |
| [The patch](kb7-wifi-of-its-own.patch): what a walker copies there by a sweep of the store is cargo, and she offers her mail to the whole store if no server answers | All four layouts with eight phones passed, and neither with 40. With a later sync, two of the four failed again, one of them outwards. They were not traced |

**What else is left** is at the end of the entry on ferries.

**Why the first visit cannot be mended in every venue.** She must hold the talk before she leaves, and nothing tells the venue who will leave, or for whom. So every phone would have to hold all talk that any absent member lacks.
In `walkers` that can be ten messages of 200 bytes a second. A copy for each of 300 phones is 600 kB/s, on a channel of 125. One broadcast for all is 2 kB/s before repairs and relays, and a real phone's radio broadcasts 2.25.
[That flood](../stopping-the-flood.md) is what earlier releases did, and it lost messages. Where spare air does carry everything, the first visit works.

**What could still be tried.** Between those two, a server could push only the small rooms for which it has lately lost a subscriber. It cannot tell a cut-off member from one who has gone home, so the gain is doubtful. It was not built.
