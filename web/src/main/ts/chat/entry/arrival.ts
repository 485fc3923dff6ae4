import { HARBOR, Refusal } from "../../common/api";
import { pause, type Request, roomPath } from "../model/requests";
import { toast } from "../ui/Toasts";
import { amendLogin, type Login } from "./login";
import { advice } from "./signIn";

// On a slow link the rooms come within seconds, and asking the node costs the mesh nothing.
const RETRY_MILLIS_MAX = 2_000;

/**
 * Does what onboarding still owes: the name, and opening the first room. A node that has just
 * started may know no room yet, so this goes on behind the app, and after a reload.
 */
export async function arrive(login: Login, request: Request, signal: AbortSignal): Promise<void> {
  const { user, arriving } = login;
  if (!arriving) return;
  const owe = (rest: Login["arriving"]) => amendLogin(login, { arriving: rest });
  if (arriving.name !== undefined) {
    const body = { displayname: arriving.name };
    await insist(signal, () => request("PUT", `/profile/${user}/displayname`, body));
    if (signal.aborted) return;
    owe({ room: arriving.room });
  }
  const open = (room: string) => {
    // Whoever has gone somewhere meanwhile is left there.
    if (!signal.aborted && location.hash.length <= "#/".length) location.hash = `#/room/${room}`;
  };
  const { room } = arriving;
  if (room)
    await insist(signal, () => request("POST", roomPath(room, "join"), {}).then(() => open(room)));
  await insist(signal, async () => {
    const { room_id } = await request<{ room_id: string }>("GET", `${HARBOR}/announcements`);
    open(room_id);
  });
  if (!signal.aborted) owe(undefined);
}

async function insist(signal: AbortSignal, attempt: () => Promise<unknown>): Promise<void> {
  for (let millis = 500; !signal.aborted; millis = Math.min(1.5 * millis, RETRY_MILLIS_MAX)) {
    try {
      await attempt();
      return;
    } catch (failure) {
      if (failure instanceof Refusal && [400, 401, 403, 413].includes(failure.status)) {
        toast(advice(failure));
        return;
      }
      await pause(millis);
    }
  }
}
