# ph2. A member's phone stopped fetching her room for good

- **Status:** fixed
- **Found by:** an outside test of the fix of [kb25](kb25-phone-keeps-rooms-it-is-out-of.md), on real processes
- **Test:** `EvictionTest.aMemberGoesOnFetchingThoughAKickIsTheLatestEventAboutHer`, `anOrganiserGoesOnFetchingThoughSomeoneWhoMissedHerJoinRemovedHer`
- **Cost:** someone who has joined again after a kick is told of up to 64 more events with her memberships

**How it showed.** She was kicked and joined again, and an organiser beyond a split kicked her too. Every node said that she was a member. Two hours later her phone got none of the room's talk.
So it was for an organiser who was kicked or banned by someone who had not seen her join.

**Cause.** `Departures` had a rule of its own for membership: the latest event about her, if that is accepted. An accepted kick need not be the one that counts.

**Fix.** It asks the room's state which event gives her membership. A holder names the room's last acts whenever a removal no longer keeps her out, and not only when it is withdrawn.
