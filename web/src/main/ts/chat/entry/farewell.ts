/** Empties the browser when the event is over or its user is erased, but for what was never sent. */
import { signal } from "@preact/signals";
import { Refusal } from "../../common/api";
import type { Kept } from "../model/Outbox";
import { type Session, shelfOf } from "../model/Session";
import { Shelf } from "../model/Shelf";
import { dropTables, tableOf } from "../model/Table";
import { ENDED, provesEnd } from "../roaming/ending";
import { textIn } from "../roaming/intents";
import type { SavedHistory } from "../roaming/savedHistory";
import { draftOf, isInOrder, logTablesOf, type Signed, SignedLog } from "../roaming/SignedLog";
import { shareOf, unlessDamaged } from "../sealing/Epoch";
import type { Badge } from "./Badge";
import { keptLogin } from "./login";
import { discardLockers, endSignIn, unlock } from "./signOut";
import { storage } from "./storage";

export interface Farewell {
  why: "ended" | "erased";
  /** The texts of the user's messages that never left their device. */
  unsent: string[];
}

type Told = { "chat.harbor.erased"?: true; "chat.harbor.unsent"?: string[] };

const shelf = new Shelf(storage, "harbor.");

/** It outlasts a reload, until the user has seen it. */
export const farewell = signal(shelf.get<Farewell>("farewell"));

export function dismissFarewell() {
  shelf.remove("farewell");
  farewell.value = undefined;
}

function reasonIn(refusal: Refusal | undefined): Farewell["why"] | undefined {
  if (refusal?.errcode === ENDED) return "ended";
  return (refusal?.body as Told | undefined)?.["chat.harbor.erased"] && "erased";
}

/** For a sign-in that has failed: with a badge, or with a token, as Android's is at each start. */
export async function noteEnd(failure: unknown, badge?: Badge) {
  if (!(failure instanceof Refusal)) return;
  const why = reasonIn(failure);
  if (!why || (why === "ended" && badge && !provesEnd(failure, { venue: badge.venueKey }))) return;
  if (badge) await unlock(badge);
  const login = why === "ended" ? keptLogin() : undefined;
  await wipe(why, failure, [badge?.user ?? [], login?.user ?? []].flat());
  if (login) await endSignIn(login);
}

/** For a session that was refused. It does nothing if that had another reason. */
export async function takeLeave(session: Session) {
  const why = reasonIn(session.refusal);
  if (why) await wipe(why, session.refusal!, [session.user], session);
}

/** @param users those who are here to be told. The end takes all others' things too. */
async function wipe(why: Farewell["why"], refusal: Refusal, users: string[], session?: Session) {
  const own = await Promise.all(users.map((user) => unsentOf(user, session)));
  // Another tab may have been first, and has then taken them out of the log.
  const earlier = (shelf.get<Farewell>("farewell") ?? farewell.value)?.unsent ?? [];
  const atNode = (refusal.body as Told)["chat.harbor.unsent"] ?? [];
  const unsent = [...new Set([...earlier, ...atNode, ...own.flat()])];
  const prefixes = why === "ended" ? ["harbor/@"] : users.map((user) => `harbor/${user}`);
  for (const prefix of prefixes) new Shelf(storage, prefix).clear();
  shelf.put("farewell", (farewell.value = { why, unsent }));
  await Promise.all(users.map(discardLockers));
  await Promise.all(prefixes.map(dropTables)).catch(() => {});
}

async function unsentOf(user: string, session?: Session): Promise<string[]> {
  const log = session?.hosts?.signer.log ?? new SignedLog(logTablesOf(user));
  const logged = await log.eventsOrNone();
  const own = shelfOf(user, storage);
  const durable = await tableOf<Kept>(`harbor/${user}/outbox`, "id")
    .all()
    .catch(() => []);
  const entries =
    session?.outbox.entries.value ??
    [...own.within("outbox").all<Kept>(), ...durable].filter((each) => "deed" in each);

  /** Empty if it is sealed, and the browser no longer has it. */
  const textOf = (event: Signed): string => {
    const { room, eventId, name } = event;
    if (!shareOf(draftOf(event))) return unlessDamaged(() => textIn(draftOf(event))) ?? "";
    const deed = entries.find(({ id }) => id === name)?.deed;
    const saved = own.get<SavedHistory>("history")?.rooms[room]?.["chat.harbor.superseded"];
    return (
      (deed?.kind === "post" ? deed.text : undefined) ??
      session?.room(room)?.message(eventId)?.text ??
      saved?.find(({ event_id }) => event_id === eventId)?.content.body ??
      ""
    );
  };
  const waiting = entries.filter(
    ({ id, eventId }) => !eventId && logged.every(({ name }) => name !== id),
  );
  return [
    ...logged
      .filter(
        (each) =>
          each.upload && !each.delivery && isInOrder(each) && draftOf(each).kind === "message",
      )
      .map(textOf),
    ...waiting.flatMap(({ deed }) =>
      deed.kind === "post" || deed.kind === "edit" ? deed.text : [],
    ),
  ];
}
