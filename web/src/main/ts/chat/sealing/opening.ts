/** Opens the sealed posts in a host's answers, so that the rest of the app sees plain events. */

import { type RoomEvent, SEALED, UNREADABLE, type Unreadable } from "../model/events";
import type { Request } from "../model/requests";
import { idOf, type Kind, linkTo, parse, type Parsed } from "../roaming/drafts";
import { hexOf, userOf, wordsIn } from "../roaming/intents";
import { fromBase64, SIGNATURE_BYTES } from "../roaming/signing";
import { fillContent, putWords } from "./bodies";
import { whyUnreadable } from "../model/messages";
import { openWith, shareOf, unlessDamaged } from "./Epoch";
import type { Keys } from "./Keys";

/** A content with none of these is of no post, or of one that is deleted or withdrawn. */
const WORDS = ["body", "m.new_content", "m.relates_to", "m.mentions"];

export interface SealedRooms {
  has(room: string): boolean;
  add(room: string): void;
}

interface Post {
  kind: Kind;
  /** Undefined unless it is sealed, and is what the host says of it. */
  event?: Parsed;
  share?: string;
  signed?: string;
  show(content: RoomEvent["content"]): void;
}

/** Changes the answer in place. `room` is the one that was asked about, if any. */
export async function openAll(
  answer: unknown,
  keys: Keys,
  send: Request,
  rooms: SealedRooms,
  room?: string,
) {
  const items: Item[] = [];
  collect(answer, room, items);
  for (const { type, content, room_id } of items)
    if (type === "m.room.create" && content?.[SEALED]) rooms.add(room_id);
  const sealed = [...new Set(items.map((item) => item.room_id))].filter((room) => rooms.has(room));
  const openRoom = async (room: string) => {
    const posts = items.flatMap((item) => (item.room_id === room && postIn(item)) || []);
    const found = await keys.find(
      send,
      room,
      posts.flatMap(({ share }) => share ?? []),
      posts.flatMap(({ event }) => event ?? []),
    );
    // Talk names a hash of its device's last, so one signature vouches for a run of posts.
    const vouched = new Set<string>();
    const keyOf = ({ event, share, signed }: Post) => {
      if (!event || !share || !signed) return "damaged";
      const id = idOf(event, fromBase64(signed).subarray(-SIGNATURE_BYTES));
      const key = keys.keyOf(room, id, event, found.get(share)!);
      if (typeof key === "string") return key;
      const writer = event.user + event.device;
      const isGenuine =
        vouched.has(writer + linkTo(id)) ||
        unlessDamaged(() => keys.auditor.signedByOneOf(keys.members.get(room)!, signed));
      if (!isGenuine) return "damaged";
      vouched.add(writer + event.previous);
      return key;
    };
    for (const post of posts.sort((a, b) => timeOf(b) - timeOf(a)))
      post.show(contentOf(post, keyOf(post)));
  };
  await Promise.all(sealed.map(openRoom));
}

const timeOf = ({ event }: Post) => event?.declaredTime ?? 0;

function contentOf({ kind, event }: Post, key: Uint8Array | Unreadable): RoomEvent["content"] {
  const body = typeof key === "string" ? key : (openWith(key, event!) ?? "damaged");
  const content: RoomEvent["content"] = {};
  const event_id = event?.target && `$${event.target}`;
  const rel_type = kind === "edit" ? "m.replace" : kind === "reaction" ? "m.annotation" : "";
  if (event_id)
    content["m.relates_to"] = rel_type ? { rel_type, event_id } : { "m.in_reply_to": { event_id } };
  if (typeof body !== "string") fillContent(content, kind, body);
  else putWords(Object.assign(content, { [UNREADABLE]: body }), kind, whyUnreadable(body)!);
  return content;
}

/** An event, or an entry in the list of what can be restored. */
type Item = Partial<RoomEvent> & { room_id: string; kind?: Kind; body?: string; [SEALED]?: string };

/** An event belongs to the room in which the app will show it, whatever room it names. */
function collect(value: any, room: string | undefined, items: Item[]) {
  if (typeof value !== "object" || value === null) return;
  if (value.content || value.kind) {
    room ??= value.room_id;
    if (room) items.push(Object.assign(value, { room_id: room }));
  }
  for (const key in value)
    if (key !== "content") collect(value[key], key.startsWith("!") ? key : room, items);
}

function postIn(item: Item): Post | undefined {
  const { type, content, unsigned } = item;
  if (!content && item[SEALED])
    return postOf(item, item.kind!, item[SEALED], (opened) => (item.body = wordsIn(opened)));
  const isBlank =
    typeof content?.[SEALED] !== "string" && !WORDS.some((field) => content?.[field] !== undefined);
  if (isBlank && unsigned?.[SEALED]) {
    const show: Post["show"] = ({ body }) => (unsigned["chat.harbor.withdrawn_text"] = body);
    return postOf(item, "message", unsigned[SEALED], show);
  }
  if (isBlank || !content) return undefined;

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
  return fits
    ? { kind, event, share: shareOf(event), signed: bytes as string, show }
    : { kind, show };
}
