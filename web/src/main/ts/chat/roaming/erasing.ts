/** Drops the browser's copies of what its host has erased: the user's own events, and those that they need. */
import { HARBOR } from "../../common/api";
import type { Request } from "../model/requests";
import { readEnrolment } from "../sealing/devices";
import { unlessDamaged } from "../sealing/Epoch";
import { userOf } from "./intents";
import { draftOf, type Need, type SignedLog } from "./SignedLog";

const ASKED_MAX = 512;

/** An enrolment goes by its user, and any other event by its id. */
function idOf({ key, event }: Need): string | undefined {
  const id = key.split(" ")[1]!;
  return id.startsWith("$") ? id : unlessDamaged(() => userOf(readEnrolment(event).user));
}

export async function dropErased(log: SignedLog, request: Request) {
  const [events, needs] = [(await log.events()).filter((each) => each.upload), await log.needs()];
  const deleted = new Set(
    events.map(draftOf).flatMap(({ kind, target }) => (kind === "redaction" ? `$${target}` : [])),
  );
  // A host's word alone must not cost the only copy of a message.
  const spare = events.filter((each) => each.delivery || deleted.has(each.eventId));
  const ids = [
    ...new Set([
      ...spare.map((each) => each.eventId),
      ...needs.flatMap((each) => idOf(each) ?? []),
    ]),
  ];
  const erased = new Set<string | undefined>();
  while (ids.length > 0) {
    const told = await request<{ erased: string[] }>("POST", `${HARBOR}/erased`, {
      ids: ids.splice(0, ASKED_MAX),
    });
    for (const id of told.erased) erased.add(id);
  }
  await log.amend(
    spare
      .filter((each) => erased.has(each.eventId))
      .map((each) => ({ ...each, upload: undefined })),
  );
  for (const need of needs) if (erased.has(idOf(need))) await log.dropNeed(need);
}
