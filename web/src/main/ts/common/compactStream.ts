/** Reads the stream of syncs, compact or not, as docs/compact-stream.md describes it. */
import { bytesToHex, concatBytes } from "@noble/hashes/utils.js";

const [CURSOR, ROOM, HELD_LINE, ROW, NEWLINE] = [1, 2, 3, 128, 10];
const [HAS_PREVIOUS, HAS_NAME, HAS_TEXT, IS_TALK, IS_STAFF, IS_VISITOR] = [1, 2, 4, 8, 16, 32];
const IS_REACTION = 64;
const [ID_BYTES, CLOCK_BYTES] = [20, 6];

const beginsLine = (byte: number) => HELD_LINE < byte && byte < ROW;

type Json = Record<string, unknown>;

interface Row {
  order: string;
  event: Json;
  member?: Json;
}

/** A message may begin with what looks like a byte order mark. */
const utf8 = new TextDecoder("utf-8", { ignoreBOM: true });

class Fields {
  at = 0;

  constructor(private readonly all: Uint8Array) {}

  bytes = (count = this.all.length - this.at) => this.all.subarray(this.at, (this.at += count));
  hex = (count?: number) => bytesToHex(this.bytes(count));
  text = (count?: number) => utf8.decode(this.bytes(count));

  /** NaN if the bytes end first. */
  varint(): number {
    for (let [value, weight] = [0, 1]; this.at < this.all.length; weight *= 128) {
      const byte = this.all[this.at++]!;
      value += (byte & 127) * weight;
      if (byte < 128) return value;
    }
    return NaN;
  }
}

/** For one response. What the connection cuts short is never given. */
export class LineReader {
  private unread: Uint8Array = new Uint8Array();
  /** These wait for their cursor. */
  private held: Json[] = [];
  private rows: Row[] = [];
  private cursorStart = "";
  private room = "";
  private summary: Json = {};

  /** The lines that these bytes complete. */
  *read(more: Uint8Array): Generator<Json> {
    let scanned = this.unread.length;
    this.unread = scanned > 0 ? concatBytes(this.unread, more) : more;
    for (; this.unread.length > 0; scanned = 0) {
      const fields = new Fields(this.unread);
      const tag = this.unread[0]!;
      if (!beginsLine(tag)) fields.at++;
      const size = beginsLine(tag) ? this.unread.indexOf(NEWLINE, scanned) + 1 : fields.varint();
      const end = fields.at + size;
      if (!(end > 0 && end <= this.unread.length)) return;
      this.unread = this.unread.subarray(end);
      yield* this.take(tag, new Fields(fields.bytes(size)));
    }
  }

  private take(tag: number, fields: Fields): Json[] {
    if (beginsLine(tag)) {
      const line = JSON.parse(fields.text());
      this.cursorStart = line.next_batch?.replace(/_.*/, "_") ?? this.cursorStart;
      return [line];
    }
    if (tag >= ROW) this.rows.push(rowOf(tag, fields, this.room));
    else this.holdRows();
    if (tag === HELD_LINE) this.held.push(JSON.parse(fields.text()));
    if (tag === ROOM) {
      this.room = `!${fields.hex(ID_BYTES)}:harbor`;
      const count = fields.varint();
      this.summary = { "m.joined_member_count": count, "chat.harbor.official": !!fields.varint() };
    }
    if (tag !== CURSOR) return [];
    const next_batch = this.cursorStart + fields.hex().replace("f", "").replace(/a/g, ".n");
    const last = { ...this.held.pop(), next_batch };
    return [...this.held.splice(0), last];
  }

  private holdRows() {
    const rows = this.rows.splice(0);
    if (rows.length === 0) return;
    const state = { "chat.harbor.whole": false, events: rows.flatMap((row) => row.member ?? []) };
    rows.sort((a, b) => Number(a.order > b.order) - Number(a.order < b.order));
    const timeline = { limited: false, events: rows.map((row) => row.event) };
    this.held.push({
      rooms: { join: { [this.room]: { state, timeline, summary: this.summary } } },
    });
  }
}

function rowOf(tag: number, fields: Fields, room_id: string): Row {
  const id = fields.hex(ID_BYTES);
  const clock = parseInt(fields.hex(CLOCK_BYTES), 16);
  const order = (clock + fields.varint()).toString(16).padStart(16, "0") + id;
  const unsigned: Json = { "chat.harbor.order": order };
  if (tag & IS_TALK) unsigned["chat.harbor.talk"] = true;
  if (tag & HAS_PREVIOUS) unsigned["chat.harbor.previous"] = `$${fields.hex(ID_BYTES)}`;
  const displayname = tag & HAS_NAME ? fields.text(fields.varint()) : undefined;
  const content: Json =
    tag & HAS_TEXT ? { msgtype: "m.text", body: fields.text(fields.varint()) } : {};
  if (tag & IS_REACTION) {
    const event_id = `$${fields.hex(ID_BYTES)}`;
    content["m.relates_to"] = {
      rel_type: "m.annotation",
      event_id,
      key: fields.text(fields.varint()),
    };
  }
  const rest = JSON.parse(fields.text() || "{}");
  const event = {
    type: tag & IS_REACTION ? "m.reaction" : "m.room.message",
    event_id: `$${id}`,
    room_id,
    sender: `@u${parseInt(id.slice(-4), 16)}:harbor`,
    origin_server_ts: clock,
    ...rest,
    content: { ...content, ...rest.content },
    unsigned: { ...unsigned, ...rest.unsigned },
  };
  if (displayname === undefined) return { order, event };
  const staff = tag & IS_STAFF ? { "chat.harbor.staff": true } : {};
  const visitor = tag & IS_VISITOR ? { "chat.harbor.visitor": true } : {};
  const member = {
    type: "m.room.member",
    state_key: event.sender,
    sender: event.sender,
    content: { membership: "join", displayname, ...staff, ...visitor },
  };
  return { order, event, member };
}
