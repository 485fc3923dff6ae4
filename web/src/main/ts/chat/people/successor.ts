import type { Room } from "../model/Room";

/**
 * Two people may each begin a conversation at once. When both are in both, it goes on in the one
 * with the lower id, and the other is only read.
 */
export function successorOf(room: Room): Room | undefined {
  const partner = room.state.partner.value;
  const isOfBoth = ({ membership, readers, state }: Room) =>
    membership.value === "join" &&
    readers.isSealed.value &&
    state.partner.value === partner &&
    state.joinedCount.value === 2 &&
    state.members.value.get(partner!)?.membership === "join";
  if (!partner || !isOfBoth(room)) return undefined;
  return room.session.rooms.value
    .filter((each) => each.id < room.id && isOfBoth(each) && each.mayPost.value)
    .sort((a, b) => (a.id < b.id ? -1 : 1))[0];
}
