import { setLevel } from "../members/deeds";
import type { StateEvent } from "../model/events";
import { roomPath } from "../model/requests";
import { CREATOR, type Levels, MODERATOR } from "../model/RoomState";
import type { Session } from "../model/Session";
import { putSetting, SCREEN_PREFIX } from "./settings";

// A hall's chair is a moderator of each room that has a talk there. If a change fails halfway,
// making it again does the rest.

const levelsOf = (session: Session, room: string) =>
  session.request<Levels>("GET", roomPath(room, "state", "m.room.power_levels"));

const isListedAsModerator = ({ users, redact }: Levels, user: string) =>
  users[user] !== undefined && users[user] >= redact && users[user] < CREATOR;

/** Everyone who is one in any of the rooms, whether or not she has joined it. */
export async function chairsOf(session: Session, rooms: string[]): Promise<string[]> {
  const all = await Promise.all(rooms.map((room) => levelsOf(session, room)));
  const users = all.flatMap((levels) =>
    Object.keys(levels.users).filter((user) => isListedAsModerator(levels, user)),
  );
  return [...new Set(users)];
}

export async function makeChair(session: Session, rooms: string[], user: string) {
  for (const id of rooms) {
    await session.request("POST", roomPath(id, "join"), {});
    const levels = await levelsOf(session, id);
    const needed = Math.max(MODERATOR, levels.redact);
    if ((levels.users[user] ?? levels.users_default) < needed)
      await setLevel({ id, session }, user, needed);
  }
}

/** The links for screens that she has made in those rooms end with her office. */
export async function dismissChair(session: Session, rooms: string[], user: string) {
  for (const id of rooms) {
    if (!isListedAsModerator(await levelsOf(session, id), user)) continue;
    await session.request("POST", roomPath(id, "join"), {});
    const state = await session.request<StateEvent[]>("GET", roomPath(id, "state"));
    for (const { sender, state_key, content } of state)
      if (sender === user && state_key?.startsWith(SCREEN_PREFIX) && content.value)
        await putSetting({ id, session }, state_key, "");
    await setLevel({ id, session }, user, undefined);
  }
}
