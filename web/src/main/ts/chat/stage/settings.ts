import { roomPath } from "../model/requests";
import type { Room } from "../model/Room";

export const putSetting = ({ id, session }: Room, key: string, value: string) =>
  session.request("PUT", roomPath(id, "state", "chat.harbor.setting", key), { value });
