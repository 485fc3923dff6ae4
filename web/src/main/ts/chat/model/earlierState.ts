/** Reads what earlier releases kept in the browser of the user's choices and of what she had read. */
import type { Choices, Entry, Kind } from "./choices";
import { type Marks, NOTHING_READ, printOf } from "./readMarks";
import type { Shelf } from "./Shelf";
import type { Stretch } from "./stretches";

type Times = Record<string, number>;

interface IgnoreList {
  ignored_users?: object;
  "chat.harbor.changed_at"?: number;
  "chat.harbor.times"?: Times;
}

/** Any message from `since` to `upTo` that is not `known` came after it was made. */
interface Bookmark {
  upTo: string;
  since: string;
  known: string[];
  skipped?: Stretch[];
}

/** They are removed once `keep` says that it has stored them. */
export function takeEarlierChoices(shelf: Shelf, keep: (choices: Choices) => boolean) {
  const names = ["blocked", "muted", "mutedAt", "notify", "notifyChosenAt"];
  const [blocked, muted, mutedAt, notify, chosenAt] = names.map((name) => shelf.get<any>(name));
  const list: IgnoreList = blocked ?? {};
  const users = Object.keys(list.ignored_users ?? {});
  const choices = [
    ...entriesOf("block ", users, list["chat.harbor.times"], list["chat.harbor.changed_at"]),
    ...entriesOf("mute ", muted ?? [], mutedAt, chosenAt),
    ...(notify ? [["notify", [chosenAt ?? 0, notify]]] : []),
  ];
  if (keep(Object.fromEntries(choices))) for (const name of names) shelf.remove(name);
}

/** A list without a time for each id is all of one time, and has left the others out on purpose. */
function entriesOf(kind: Kind, ids: string[], times: Times | undefined, time = 0) {
  return [...ids, ...Object.keys(times ?? (time ? { "*": time } : {}))].map(
    (id): [string, Entry] => [kind + id, [times?.[id] ?? time, ids.includes(id)]],
  );
}

/** `cameLate` tells of a message behind the marker whether it is new since then. */
export function earlierReading(shelf: Shelf) {
  const bookmark = shelf.get<Bookmark>("read");
  if (!bookmark) return undefined;
  const { upTo, since, skipped = [] } = bookmark;
  const known = new Set(bookmark.known);
  const late = (shelf.get<[string, string][]>("late") ?? []).map(([, order]) => printOf(order));
  const marks: Marks = { ...NOTHING_READ, upTo, skipped, since: upTo, late: new Set(late) };
  const cameLate = (id: string, order: string) =>
    since <= order && order <= upTo && !known.has(id.slice(1, 11));
  return { marks, since, cameLate };
}
