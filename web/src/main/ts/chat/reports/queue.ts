import type { Message } from "../model/messages";
import type { Room } from "../model/Room";
import type { Session } from "../model/Session";
import { caseIn } from "./report";

export const isStaff = ({ rooms, user }: Session) =>
  rooms.value.some((room) => room.state.roll.isStaff(user));

/** The staff find these in their queue, and not among their rooms. */
export const isQueued = (room: Room) =>
  room.reporter.value !== undefined && room.state.roll.isStaff(room.session.user);

/** @param filed the reporter's messages, if a ban has withdrawn them */
export const caseOf = (room: Room, filed: Message[] = []) =>
  caseIn([...filed, ...room.posts.value], room.reporter.value ?? "", (user) =>
    room.state.roll.isStaff(user),
  );

export const queueOf = (session: Session) =>
  session.rooms.value.filter(
    (room) =>
      isQueued(room) && !room.unwanted.value && ["join", "invite"].includes(room.membership.value),
  );
