/** Opens the sealed posts in a host's answers, so that the rest of the app sees plain events. */
import { type RoomEvent, SEALED, UNREADABLE, type Unreadable } from "../model/events";
import type { Request } from "../model/requests";
import { type Kind, parse, type Parsed } from "../roaming/drafts";
import { hexOf, userOf, wordsIn } from "../roaming/intents";
import { fromBase64 } from "../roaming/signing";
import { fillContent, putWords } from "./bodies";
import { type Epoch, shareOf, unlessDamaged } from "./Epoch";
import type { Keys } from "./Keys";

/** As a node words them. */
const WHY: Record<Unreadable, string> = {
  key_awaited: "🔒 Waiting for the key to this message.",
  no_key: "🔒 This message was not encrypted for this device.",
  damaged: "🔒 This message is damaged, and cannot be read.",
};

export interface SealedRooms {
  has(room: string): boolean;
  add(room: string): void;
}

interface Post {
  kind: Kind;
  /** Undefined unless it is sealed, and is what the host says of it. */
  event?: Parsed;
  share?: string;
  show(content: RoomEvent["content"]): void;
}

/** Changes the answer in place. */
export async function openAll(answer: unknown, keys: Keys, send: Request, rooms: SealedRooms) {
  const items: Item[] = [];
  collect(answer, items);
  for (const { type, content, room_id } of items)
    if (type === "m.room.create" && content?.[SEALED]) rooms.add(room_id);
  const sealed = [...new Set(items.map((item) => item.room_id))].filter((room) => rooms.has(room));
  const openRoom = async (room: string) => {
    const posts = items.flatMap((item) => (item.room_id === room && postIn(item)) || []);
    const found = await keys.find(
      send,
      room,
      posts.flatMap(({ share }) => share ?? []),
    );
    for (const post of posts) post.show(contentOf(post, found.get(post.share ?? "") ?? "damaged"));
  };
  await Promise.all(sealed.map(openRoom));
}

function contentOf({ kind, event }: Post, key: Epoch | Unreadable): RoomEvent["content"] {
  const body = typeof key === "string" ? key : (key.open(event!) ?? "damaged");
  const content: RoomEvent["content"] = {};
  const event_id = event?.target && `$${event.target}`;
  const rel_type = kind === "edit" ? "m.replace" : kind === "reaction" ? "m.annotation" : "";
  if (event_id)
    content["m.relates_to"] = rel_type ? { rel_type, event_id } : { "m.in_reply_to": { event_id } };
  if (typeof body !== "string") fillContent(content, kind, body);
  else putWords(Object.assign(content, { [UNREADABLE]: body }), kind, WHY[body]);
  return content;
}

/** An event, or an entry in the list of what can be restored. */
type Item = Partial<RoomEvent> & { room_id: string; kind?: Kind; body?: string; [SEALED]?: string };

function collect(value: any, items: Item[]) {
  if (typeof value !== "object" || value === null) return;
  if (!value.event_id || !value.room_id) {
    for (const each of Object.values(value)) collect(each, items);
    return;
  }
  items.push(value);
  collect(value.unsigned?.["m.relations"], items);
}

function postIn(item: Item): Post | undefined {
  const { type, content, unsigned } = item;
  if (item[SEALED])
    return postOf(item, item.kind!, item[SEALED], (opened) => (item.body = wordsIn(opened)));
  if (!content || !unsigned || (type !== "m.room.message" && type !== "m.reaction"))
    return undefined;
  if (unsigned[SEALED]) {
    const show: Post["show"] = ({ body }) => (unsigned["chat.harbor.withdrawn_text"] = body);
    return postOf(item, "message", unsigned[SEALED], show);
  }
  // It is deleted or withdrawn.
  if (Object.keys(content).length === 0) return undefined;
  const isEdit = content["m.relates_to"]?.rel_type === "m.replace";
  const kind = type === "m.reaction" ? "reaction" : isEdit ? "edit" : "message";
  return postOf(item, kind, content[SEALED], (opened) => (item.content = opened));
}

function postOf(item: Item, kind: Kind, bytes: unknown, show: Post["show"]): Post {
  const room = item.room_id;
  const event = unlessDamaged(() => parse(fromBase64(bytes as string)));
  const fits =
    event &&
    (event.kind === "message_in_thread" ? "message" : event.kind) === kind &&
    userOf(event.user) === item.sender &&
    hexOf(room).startsWith(event.roomPrefix);
  return fits ? { kind, event, share: shareOf(event), show } : { kind, show };
}
