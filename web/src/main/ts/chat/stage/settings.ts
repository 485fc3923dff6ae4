import { roomPath } from "../model/requests";
import type { Room } from "../model/Room";

/** Begins the key of each setting that holds a screen's link. */
export const SCREEN_PREFIX = "screen.";

export const putSetting = (
  { id, session }: Pick<Room, "id" | "session">,
  key: string,
  value: string,
) => session.request("PUT", roomPath(id, "state", "chat.harbor.setting", key), { value });
