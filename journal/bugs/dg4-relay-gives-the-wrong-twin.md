# dg4. A relay kept giving the wrong one of two events that share a hint

- **Status:** fixed
- **Found by:** an outside test of phones that start with only their own rooms, in the simulator
- **Test:** `WrongTwinTest`
- **Cost:** an event that a relay gave from its store, and that was lost until the next sweep, is fetched from the keeper once more

**How it showed.** A stranger between a gateway and a phone held a message of another room with the same first four bytes as one that the phone lacked. On broadcasts the phone still lacked it after two hours, and took each sweep for a success.

**Cause.** The relay took a second request for a sign of the wrong event only while a connection was still delivering the first. The phone counted an event as gained if it held any with that hint.

**Fix.** A relay remembers which stored events it gave in place of the keeper's. If one is named anew to the same asker, who asks again, the request goes to the keeper (`StandIns`). At its end a sweep checks that what was named is in the swept room, so the next one follows within a second.
A room's creation is fetched even if its hint is held.

**What failed.** To pass on every later request too fails when the keeper holds both events: it sends both, and the wrong one fills the relay's order each time. The relay stores the other, so it must take turns between its store and the keeper.

**What is left.** A room's sums show only hints. If two nodes each hold another event of one room under one hint, and nothing else differs, only a sweep of their whole stores shows it.
