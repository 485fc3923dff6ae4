# P30. A node that was restored from a backup added a slow sender's error to a room's clock

- **Status:** no fix exists
- **Found by:** the outside check
- **Test:** `LostRoomClockTest`; in `WrongClocksTest`, `norDoesAPhoneFromABackupSoTalkAcrossASplitStandsInTurn`, `itDoesNotFollowLastSpeakersWhoAreAllEquallySlow`, `norOneSlowSpeakersInARoomThatIsAhead` and those between them; the limit: `LostRoomClockTest.slowSpeakersWhomNobodyWithinReachHadOnTimePutItAheadByTheirError`
- **Cost:** protocol: two new extensions, which earlier versions skip; about 80 bytes for each neighbour that is asked; after a restore, the first message in a room waits for the answer, which takes a second and a round trip, or eight round trips if none comes, within the usual bound; one more note in the store for a room with a doubtful event
- **Known issue:** A node that is restored from a backup asks its neighbours for each room's clock. If all who last spoke in a room had wrong clocks, and none of the neighbours that answer had those messages within 30 s of their sending, it must guess. Slow clocks then put that room's order ahead by their error, so that if the venue is split just then, that side's talk is ordered after the other's. Fast ones can put its first message before one of its own that has yet to come back. Nothing is lost. Connect a restored node to the home server before people use it.

The bug is fixed wherever the node can ask somebody who knows. The status is that of the rest, and the proof is below.

**How it showed.** In the outside check, with real processes. A gateway was restored while another's clock was three hours slow, and its first post moved a room three hours ahead. The other was then restored from a backup made just before, and 26 of its posts were ordered [before their senders' earlier ones](p31-restored-alone-after-a-jump.md).

**Cause.** A node that has lost both its store and `keys/order` did not see a room's last events arrive. It guessed the room's clock from each event's time plus its age, and a slow wall clock makes an event seem older. [K7](k7-p6-order-after-a-lost-disk.md) removed that guess only where `keys/order` survives.

**Fix.** The node [asks hosts and the room's members](../../docs/starting.md#the-rooms-clocks) for the clock, and its first messages wait for the answer. A neighbour may have had the events late too, and then its clock may be behind. So every node notes up to where a room's events leave it in doubt, and says so in its answer. The age of an event that somebody had on time is no longer used. Hosts clear one another's doubts, so the home server can vouch for what a gateway saw while it was cut off.

For the other events the guess remains. The node goes by its own last event, unless all the later ones give an earlier time. It takes others' events into account only where they can show a later jump, and then takes the lowest estimate. A lone author outweighs its own event only if the room has seemed silent for less than a tenth of their difference. If somebody has just spoken by the clock that it knows, it guesses nothing.

**Where no fix can exist.** In one run, two phones whose clocks are ten minutes slow speak at 10:10. In another, their clocks are right, the room is ten minutes ahead, and they speak at 10:00. The events have the same bytes. If nobody within reach had them before 10:11, then all that the node can hold or hear is the same in both runs, and it signs the same event. In the second run it must go ten minutes ahead, or it can come before a message of its own that has not come back. In the first run that puts the room ahead. To wait for somebody who knows is to refuse without a bound. Harbor keeps the sender's order. Fast clocks are the mirror case: their events are those of right clocks that spoke later.

**Could the bound be given up?** To keep the host read-only until it meets the home server would silence its hall for as long as the internet is down. [P31](p31-restored-alone-after-a-jump.md) shows why no finite wait helps, and why the messages are worth more than their order. The status page now warns of a time that nobody has confirmed.

**A hole that version 3 showed.** If the slow speakers' talk came back before the node's own first event, the node asked only about that event, and the answer cleared no later doubt. It now asks about the room's last doubtful event (`LostRoomClockTest.itsFirstMessageWaitsForTheAnswer`).
