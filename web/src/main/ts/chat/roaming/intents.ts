/**
 * What a request asks to have signed. Whatever answers at a host's address makes the drafts, so the
 * browser compares each with the request, and signs nothing else.
 */
import { bytesToHex, utf8ToBytes } from "@noble/hashes/utils.js";
import { attachmentIn, encodeAttachment, splitAttachment } from "../files/attachment";
import { HARBOR } from "../../common/api";
import { SEALED } from "../model/events";
import { type Deed, requestOf } from "../model/Outbox";
import { MEMBER, SEEN } from "../model/requests";
import type { Levels } from "../model/RoomState";
import { TALK_MARK } from "../model/SeenEvents";
import { chainOf, expect, ID_BYTES, type Kind, type Parsed, Reader, VERSION } from "./drafts";

/** The room of names, creations, and bans from the whole venue. */
export const VENUE = `!${"00".repeat(ID_BYTES)}:harbor`;

const RESTORE = new RegExp(`^${HARBOR}/rooms/([^/]+)/restore$`);

/** One event. */
export interface Intent {
  /** Undefined for the room that the request's first event creates. */
  room?: string;
  kind: Kind;
  target?: string;
  /** Reads the whole body, and throws if it says anything else. */
  checkBody(body: Reader): void;
  /** For a sealed post, whose draft is blank: the body that is signed. */
  fill?(draft: Parsed): Uint8Array;
}

/** As the node shows it. The creator is in no event's list. */
const LEVEL_MAX = 1_000_000;

const USUAL_LEVELS: Levels = {
  events_default: 0,
  invite: 0,
  state_default: 50,
  redact: 50,
  kick: 50,
  ban: 50,
  events: { "m.room.power_levels": 100 },
  users_default: 0,
  users: {},
};

/** The hex in an id of a room or an event. */
export const hexOf = (id: string) => id.slice(1, 1 + 2 * ID_BYTES);

export const userOf = (number: number) => `@u${number}:harbor`;
export const numberOf = (user: string) => parseInt(user.slice("@u".length));

/** The events that a request of the app makes, in order. Any other request makes none. */
export function intentsOf(method: string, path: string, body: any = {}): Intent[] {
  if (path === `${HARBOR}/ban`) return [change(VENUE, "ban", body)];
  if (path === `${HARBOR}/erase`) return [erasing(body)];
  const restored = RESTORE.exec(path)?.[1];
  if (restored) return [keeping(decodeURIComponent(restored), body.event_ids)];
  const [area, id = "", deed = "", ...rest] = path.split("/").slice(1).map(decodeURIComponent);
  if (area === "createRoom") return creation(body);
  if (area === "join") return [joining(id)];
  if (area === "profile" && method === "PUT") return [saying(VENUE, "profile", body.displayname)];
  if (area !== "rooms") return [];
  switch (deed) {
    case "send":
      return [post(id, body)];
    case "redact":
      return [saying(id, "redaction", "", rest[0])];
    case "join":
      return [joining(id)];
    case "leave":
      return [saying(id, "leave", "")];
    case "ban":
    case "kick":
    case "unban":
    case "invite":
      return [change(id, deed, body)];
    case "state":
      return state(id, rest[0], rest[1] ?? "", body);
    default:
      return [];
  }
}

export function check(draft: Parsed, intent: Intent, room: string) {
  expect(draft.version === VERSION, "version");
  expect(draft.kind === intent.kind, "kind");
  expect(!draft.isStub, "flags");
  // Without one it would be a server's KEEP.
  expect(chainOf(draft) !== "talk" || draft.basis !== undefined, "basis");
  expect(hexOf(room).startsWith(draft.roomPrefix), "room");
  expect(draft.target === (intent.target && hexOf(intent.target)), "target");
  const body = new Reader(draft.body);
  intent.checkBody(body);
  expect(body.rest().length === 0, "length");
}

const expectText = (bytes: Uint8Array, text: string) =>
  expect(bytesToHex(bytes) === bytesToHex(utf8ToBytes(text)), "text");

const saying = (room: string, kind: Kind, text: string, target?: string): Intent => ({
  room,
  kind,
  target,
  checkBody: (body) => expectText(body.rest(), text),
});

const joining = (room: string): Intent => ({
  room,
  kind: "join",
  checkBody: (body) => void body.optionalId(),
});

/** The reason of a retirement that erases. */
const ERASED = 3;

const erasing = (request: any): Intent => ({
  room: VENUE,
  kind: "retire",
  checkBody(body) {
    expect(body.varint() === numberOf(request.user_id) && body.u8() === ERASED, "subject");
    expectCut(body, request);
  },
});

const keeping = (room: string, ids: string[]): Intent => ({
  room,
  kind: "keep",
  checkBody: (body) =>
    // The last id may be the mark of the rules' version, which no event has.
    expect(`${body.list(body.id)}`.replace(/,f{40}$/, "") === `${ids.map(hexOf).sort()}`, "list"),
});

/** The text of a message or an edit, or the key of a reaction. */
export function wordsIn(content: any): string {
  const { rel_type, key, "m.in_reply_to": answered } = content["m.relates_to"] ?? {};
  if (rel_type === "m.annotation") return key;
  if (rel_type === "m.replace") return content["m.new_content"].body;
  // A node takes off the copy of what is answered, which older Matrix clients put first.
  return answered ? content.body.replace(/^(?=> (\* )?<@)(>( [^\n]*)?\n)+\n?/, "") : content.body;
}

function post(room: string, content: any): Intent {
  const text = wordsIn(content);
  const { rel_type, event_id, "m.in_reply_to": answered } = content["m.relates_to"] ?? {};
  if (rel_type === "m.annotation") return saying(room, "reaction", text, event_id);
  if (rel_type === "m.replace") return saying(room, "edit", text, event_id);
  const asked: string[] = content["m.mentions"]?.user_ids ?? [];
  const checkBody = (body: Reader) => {
    const file = encodeAttachment(attachmentIn(content));
    expect(body.hex(file.length) === bytesToHex(file), "file");
    const { mentioned, text: drafted } = readMessage(body.rest());
    expect(`${[...mentioned].sort()}` === `${[...asked].sort()}`, "mentions");
    expectText(drafted, text);
  };
  return { room, kind: "message", target: answered?.event_id, checkBody };
}

/** No text begins with this byte. */
export const HAS_OPTIONS = 0xff;

/** Of a message's options the app asks for mentions alone: no type, thread or call to the room. */
function readMessage(
  bytes: Uint8Array,
  version = VERSION,
): { mentioned: string[]; text: Uint8Array } {
  if (bytes[0] !== HAS_OPTIONS) return { mentioned: [], text: bytes };
  const body = new Reader(bytes.subarray(1));
  // In version 2 the root of a thread came next.
  expect(body.u8() === 0 && (version === VERSION || body.optionalId() === undefined), "options");
  const mentioned = body.list(body.varint).map(userOf);
  expect(mentioned.length > 0 && body.u8() === 0, "options");
  return { mentioned, text: body.rest() };
}

const change = (room: string | undefined, kind: Kind, request: any): Intent => ({
  room,
  kind,
  checkBody(body) {
    expect(body.varint() === numberOf(request.user_id), "subject");
    body.optionalId();
    expectCut(body, request);
  },
});

/**
 * A tip that the host chose may be made up, and keep nothing. So those seen must be tips too, and
 * each in its own list, since it would keep nothing in the other.
 */
function expectCut(body: Reader, request: any) {
  const [actTips, talkTips] = [body.list(body.id), body.list(body.id)];
  const seen: string[] = request[SEEN] ?? [];
  expect(
    seen.every((id) => (id.endsWith(TALK_MARK) ? talkTips : actTips).includes(hexOf(id))),
    "cut",
  );
}

const setting = (room: string | undefined, key: string, value = ""): Intent => ({
  room,
  kind: "setting",
  checkBody(body) {
    expectText(body.bytes(body.varint()), key);
    expectText(body.rest(), value);
  },
});

function state(room: string, type: string | undefined, key: string, content: any): Intent[] {
  if (type === "m.room.name") return [setting(room, "name", content.name)];
  if (type === "m.room.topic") return [setting(room, "topic", content.topic)];
  if (type === "chat.harbor.setting") return [setting(room, key, content.value)];
  if (type !== "m.room.power_levels") return [];
  const checkBody = (body: Reader) => {
    expectLevels(body, content);
    expectCut(body, content);
    // The request's levels came from the host too. An event changes only the entries that differ
    // from those it replaces, so made-up ones do nothing if they are in both tables.
    expectLevels(body, content, numberOf(content[MEMBER]));
  };
  return [{ room, kind: "set_power", checkBody }];
}

function creation(request: any): Intent[] {
  const checkBody = (body: Reader) => {
    const isSealed = request.creation_content?.[SEALED] ?? true;
    expect(body.u8() === (request.preset === "public_chat" ? 0 : isSealed ? 2 : 1), "join rule");
    expectLevels(body, USUAL_LEVELS);
  };
  const invitees: string[] = request.invite ?? [];
  const settings = ["name", "topic"].filter((key) => request[key] !== undefined);
  return [
    { room: VENUE, kind: "create", checkBody },
    ...settings.map((key) => setting(undefined, key, request[key])),
    ...(request.is_direct ? [setting(undefined, "direct", invitees.join(" "))] : []),
    ...invitees.map((user_id) => change(undefined, "invite", { user_id })),
  ];
}

/** @param except a user whose entry may be anything */
function expectLevels(body: Reader, levels: Levels, except?: number) {
  const { events_default, invite, state_default, redact, kick, ban, users_default } = levels;
  const govern = levels.events["m.room.power_levels"];
  const needed = [events_default, invite, state_default, redact, kick, ban, govern, users_default];
  for (const level of needed) expect(body.zigzag() === level, "levels");
  const drafted = body.list(body.varint).map((user) => [user, body.zigzag()]);
  const asked = Object.entries(levels.users)
    .filter(([, level]) => level <= LEVEL_MAX)
    .map(([user, level]) => [numberOf(user), level] as const)
    .sort(([a], [b]) => a - b);
  const ofOthers = (entries: (readonly number[])[]) =>
    JSON.stringify(entries.filter(([user]) => user !== except));
  expect(ofOthers(drafted) === ofOthers(asked), "levels");
}

export const textIn = ({ body, version }: Parsed) =>
  new TextDecoder("utf-8", { ignoreBOM: true }).decode(
    readMessage(splitAttachment(body)[1], version).text,
  );

/** The request that would make a post or a deletion anew, with this target. */
export function requestFor(event: Parsed, room: string, name: string, target: string | undefined) {
  const [file, rest] = splitAttachment(event.body);

  const [{ mentioned }, text] = [readMessage(rest, event.version), textIn(event)];
  const deeds: Partial<Record<Kind, Deed>> = {
    message: { kind: "post", text, replyTo: target, mentioned, file },
    edit: { kind: "edit", text, target: target! },
    reaction: { kind: "react", key: text, target: target! },
    redaction: { kind: "redact", target: target! },
  };
  const deed = deeds[event.kind];
  return deed && requestOf(room, name, deed);
}
