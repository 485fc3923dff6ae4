# xf1. A copy of a badge opened what her own device was given, by repeating the join

- **Status:** fixed
- **Found by:** an outside test of the fix of [aq1](aq1-a-signed-out-member-is-left-out.md), which had caused it. No release had it
- **Test:** `OwedKeysTest`
- **Cost:** if a writer beyond a split grants an invitee's other device the key after she has joined, and that joiner is then lost, a second joiner is not given it

**How it showed.** Karl signed out of the device with which he had joined, and Ana wrote. He signed in again, and that device was granted the epoch. Later a copy of his badge signed in and sent a join, as bots do at each start. It read Ana's message.

**Cause.** `KeyNeeds` counted all of a user's devices only while none that had signed her joins was left. Karl's second device had signed none. The copy's join made one such device a reader again, so only the joiners counted, and none of them had the epoch.

**Fix.** Once a device that joined or created the room is gone, a grant to any device of hers that comes after that join meets the need, whoever joins later. The same mistake was in a writer's repeat of another's grant, which went to every device that had joined by then. It now goes only to those that the other's grant named.

**What failed.** The first try counted all that her devices held once any joiner was gone. `SealedHistoriesTest` refused it: an invitee must get the key on a device with which she joins, even if the writer had sealed to another of hers. So shares, and grants from before the join, still count only for joiners.

**What is left.** For that invitee's sake, the device with which she accepts an invitation is still given what was written since, though another of hers may have had it.
