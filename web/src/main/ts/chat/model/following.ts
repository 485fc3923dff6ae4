import { type Request, roomPath } from "./requests";

const ACT = /^\/rooms\/([^/]+)\/(?:send|redact|state|leave|invite|kick|ban|unban)\b/;

/** A follower's first act needs a join. A node signs that by itself, but a browser must ask. */
export const joiningFirst =
  (request: Request, onlyFollows: (room: string) => boolean): Request =>
  (method, path, body, follower) => {
    const room = method === "GET" ? "" : decodeURIComponent(ACT.exec(path)?.[1] ?? "");
    if (!onlyFollows(room)) return request(method, path, body, follower);
    const joined = request("POST", roomPath(room, "join"), { "chat.harbor.signed": true });
    return joined.then(() => request(method, path, body, follower));
  };
