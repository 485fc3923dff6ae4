import { attempt } from "../conversation/Reactions";
import type { Room } from "../model/Room";
import { MARKS } from "./chairs";
import type { Item, Stage } from "./useStage";

export function mark(room: Room, { event_id }: Item, as: keyof typeof MARKS, version?: string) {
  attempt(room, {
    kind: "react",
    key: version ? `${MARKS[as]} ${version}` : MARKS[as],
    target: event_id,
  });
}

/**
 * Before another question or poll goes up. A deletion erases that one's words, and with them the
 * talk that it was for, so only a mark of its own keeps this one from coming back.
 */
export function takeDown(room: Room, stage: Stage | undefined, kind: "questions" | "polls") {
  if (!stage?.is_chair) return;
  for (const each of stage[kind]) if (each.status === "up") mark(room, each, "answered");
}
