import { SEALED } from "../model/events";
import { roomPath } from "../model/requests";
import type { Room } from "../model/Room";
import type { Session } from "../model/Session";
import { hrefOf } from "../ui/route";

/**
 * Makes a room by invitation. No host can then pass it off as one that is not encrypted.
 *
 * @param whenSigned runs once this browser has signed the room, and before any host can have it
 */
export async function createSealedRoom(
  session: Session,
  request: object,
  whenSigned?: (room: string) => Promise<unknown>,
): Promise<string> {
  const body = { ...request, preset: "private_chat", creation_content: { [SEALED]: true } };
  session.hosts?.signer.whenSigned.set(body, async (room) => {
    session.readersOf(room).noteSealed();
    await whenSigned?.(room);
  });
  const { room_id } = await session.request<{ room_id: string }>("POST", "/createRoom", body);
  session.readersOf(room_id).noteSealed();
  return room_id;
}

/** Goes to the user's private conversation with someone, and begins one if there is none. */
export async function openDirect(session: Session, user: string) {
  const id =
    (await existingWith(session, user)) ??
    (await createSealedRoom(session, { is_direct: true, invite: [user] }));
  location.hash = hrefOf("room", id);
}

async function existingWith(session: Session, user: string): Promise<string | undefined> {
  // Two people may each have begun one across a split. Both then choose the same.
  const rooms = session.rooms.value
    .filter((room) => room.state.partner.value === user && room.readers.isSealed.value)
    .sort((a, b) => (a.id < b.id ? -1 : 1));
  for (const room of rooms) {
    const membership = room.membership.value;
    if (membership === "invite") await session.request("POST", roomPath(room.id, "join"), {});
    else if (membership !== "join") continue;
    if (await isOnlyWith(room, user)) return room.id;
  }
  return undefined;
}

async function isOnlyWith({ state, session }: Room, partner: string): Promise<boolean> {
  if (session.connection.value === "live") await state.roll.loadAll();
  const others = [...state.members.value.values()].filter(
    ({ user, membership }) => user !== session.user && ["join", "invite"].includes(membership),
  );
  return others.length === 1 && others[0]!.user === partner;
}
