/** Empties the browser when the event is over or its user is erased, but for what was never sent. */
import { signal } from "@preact/signals";
import { Refusal } from "../../common/api";
import type { Session } from "../model/Session";
import { Shelf } from "../model/Shelf";
import { dropTables } from "../model/Table";
import { ENDED } from "../roaming/ending";
import { textIn } from "../roaming/intents";
import type { SavedHistory } from "../roaming/savedHistory";
import { draftOf, isInOrder, type Signed } from "../roaming/SignedLog";
import { unlessDamaged } from "../sealing/Epoch";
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

/** For a page that is not signed in, as Android's is at each start. */
export function noteEnd(failure: unknown) {
  if (failure instanceof Refusal && failure.errcode === ENDED)
    farewell.value ??= { why: "ended", unsent: (failure.body as Told)["chat.harbor.unsent"] ?? [] };
}

/** For a session that was refused. It does nothing if that had another reason. */
export async function takeLeave(session: Session) {
  const told = (session.refusal?.body ?? {}) as Told;
  const hasEnded = session.refusal?.errcode === ENDED;
  if (!hasEnded && !told["chat.harbor.erased"]) return;
  const own = [...(told["chat.harbor.unsent"] ?? []), ...(await unsentIn(session))];
  // Another tab may have been first, and has then taken them out of the log.
  const unsent = [
    ...new Set([...((shelf.get<Farewell>("farewell") ?? farewell.value)?.unsent ?? []), ...own]),
  ];
  session.shelf.clear();
  shelf.put("farewell", (farewell.value = { why: hasEnded ? "ended" : "erased", unsent }));
  await dropTables(`harbor/${session.user}`).catch(() => {});
}

async function unsentIn(session: Session): Promise<string[]> {
  const logged = (await session.hosts?.signer.log.eventsOrNone()) ?? [];
  const waiting = session.outbox.entries.value.filter(
    ({ id, eventId }) => !eventId && logged.every(({ name }) => name !== id),
  );
  return [
    ...logged
      .filter(
        (each) =>
          each.upload && !each.delivery && isInOrder(each) && draftOf(each).kind === "message",
      )
      .map((each) => textOf(each, session)),
    ...waiting.flatMap(({ deed }) =>
      deed.kind === "post" || deed.kind === "edit" ? deed.text : [],
    ),
  ];
}

/** Empty if it is sealed, and the page no longer has it. */
function textOf(event: Signed, session: Session): string {
  const { room, eventId, name } = event;
  if (!session.readersOf(room).isSealed.peek())
    return unlessDamaged(() => textIn(draftOf(event))) ?? "";
  const deed = session.outbox.entries.value.find(({ id }) => id === name)?.deed;
  const saved = session.shelf.get<SavedHistory>("history")?.rooms[room]?.["chat.harbor.superseded"];
  return (
    (deed?.kind === "post" ? deed.text : undefined) ??
    session.room(room)?.message(eventId)?.text ??
    saved?.find(({ event_id }) => event_id === eventId)?.content.body ??
    ""
  );
}
