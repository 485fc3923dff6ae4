import type { Page } from "../model/events";
import { pause, type Request } from "../model/requests";
import type { Keys } from "./Keys";
import { openAll, type SealedRooms } from "./opening";

/** Only a timeline that is on its way far back asks for so many. */
const LONG_PAGE = /\/messages\?dir=b&limit=1000&from=/;

/** Requests whose answers have plain text in place of what was sealed to this browser. */
export function unsealing(request: Request, keys: Keys, rooms: SealedRooms): Request {
  /** The page that is fetched while the one before it is decrypted. Any sync makes it too old. */
  let ahead: { path: string; answer: Promise<unknown> } | undefined;

  const readAhead = async (path: string) => {
    ahead = { path, answer: request("GET", path) };
    ahead.answer.catch(() => {});
    // So that the request has left before this thread is busy.
    await pause(0);
  };

  return async <T>(...[method, path, body, follower]: Parameters<Request>) => {
    if (follower) {
      const take: typeof follower.take = async (line) => {
        await openAll(line, keys, request, rooms);
        ahead = undefined;
        return follower.take(line);
      };
      return request<T>(method, path, body, { ...follower, take });
    }
    const early = ahead?.path === path ? ahead.answer : undefined;
    if (early) ahead = undefined;
    const answer = (await (early ?? request(method, path, body))) as T;
    const room = decodeURIComponent(/\/rooms\/([^/]+)/.exec(path)?.[1] ?? "") || undefined;
    const next = room && LONG_PAGE.test(path) && rooms.has(room) && (answer as Page).end;
    if (next) await readAhead(path.replace(/from=\w+/, `from=${next}`));
    await openAll(answer, keys, request, rooms, room);
    return answer;
  };
}
