# tf3. A room that was joined offline could lose its mark without being fetched

- **Status:** open
- **Found by:** an outside test of the fix for co10
- **Test:** none. A story of two phones on Bluetooth broadcasts did not show it
- **Cost:** none

**How it shows.** A phone joins a room offline, and has none of its 200 messages. The mark `catching_up` goes when a neighbour joins it offline too, or when the phone restarts and meets another restarted partial phone.

**Cause.** A member that has searched in vain a few times counts as a keeper. And after a restart, a match with a phone that holds as little passes for a match of whole stores.

**To try.** Sync should not let a phone keep a room that is in `UnfetchedRooms`, and should be told at the start that the phone was partial.
