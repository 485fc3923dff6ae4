import {
  orderOf,
  type RoomEvent,
  type RoomSync,
  type Sync,
} from "../../../main/ts/chat/model/events";
import type { Request } from "../../../main/ts/chat/model/requests";
import { Session } from "../../../main/ts/chat/model/Session";
import { ANA, BEN, eventAt, memberAt, memoryStorage, roomSync, settle } from "./fakes";

const STATUS = {
  neighbours: 0,
  online: false,
  catching_up: false,
  storage_full: false,
  events_held: 0,
};
export const MEMBERS = [memberAt(1, ANA, "join", "Ana"), memberAt(2, BEN, "join", "Ben")];

export const whole = (events: RoomEvent[], state = MEMBERS) =>
  roomSync([], {
    state: { events: state, "chat.harbor.whole": true },
    timeline: { events, limited: true, prev_batch: `t${orderOf(eventAt(8))}` },
  });

/** Ana's app, which has had its first sync. `others` has the node's answers, by the last part of a path. */
export async function open(
  events: RoomEvent[],
  storage = memoryStorage(),
  others: Record<string, unknown> = {},
  first = whole(events),
) {
  let answerSync: (sync: any) => unknown;
  const paths: string[] = [];
  const request = (async (_, path, body, follower) => {
    paths.push(path);
    if (follower) {
      answerSync = follower.take;
      return new Promise((_, fail) => follower.signal.addEventListener("abort", fail));
    }
    const name = decodeURIComponent(path.split("?")[0]!.split("/").pop()!);
    const answer = typeof others[name] === "function" ? others[name](path, body) : others[name];
    if (answer instanceof Error) throw answer;
    return answer ?? { chunk: [] };
  }) as Request;
  const session = new Session(ANA, request, storage);
  const sync = async (room: RoomSync | undefined, rest: Partial<Sync> = {}) => {
    await settle();
    answerSync({
      next_batch: "s",
      "chat.harbor.status": STATUS,
      "chat.harbor.delivery": {},
      rooms: { join: room ? { "!room": room } : {}, leave: {}, invite: {} },
      ...rest,
    });
    await settle();
  };
  void session.run();
  await sync(first, { "chat.harbor.afresh": true });
  const room = session.room("!room")!;
  return { session, sync, room, paths, readAll: () => room.reading.saw(room.messages.value) };
}
