/** As much of a gateway as a page talks to, and the bytes of the events that it drafts. */
import { hexToBytes, utf8ToBytes } from "@noble/hashes/utils.js";
import { hashOf, idOf, parse, type Parsed } from "../../../main/ts/chat/roaming/drafts";
import { drawKey, fromBase64, join, toBase64 } from "../../../main/ts/chat/roaming/signing";

export const ROOM = `!${"ab".repeat(20)}:harbor`;
export const WEST = "http://west";

export const KIND = {
  enrolment: 0,
  create: 2,
  power: 3,
  ban: 5,
  kick: 6,
  join: 9,
  setting: 11,
  keep: 22,
};
const MESSAGE = 12;

const KEY = drawKey();
export const DEVICE = { venue: "", badge: "", enrolment: toBase64(join([0x60])), seed: KEY.seed };

export interface Fields {
  version?: number;
  kind?: number;
  user?: number;
  device?: string;
  room?: string;
  time?: number;
  /** The bytes of its advance. */
  advance?: number[];
  target?: string;
  /** For talk: the ids of the join that it rests on, and of the talk before it. */
  basis?: string;
  link?: string;
  /** Bytes, or a text. */
  body: number[] | string;
}

const varint = (value: number): number[] =>
  value < 128 ? [value] : [(value % 128) + 128, ...varint(Math.floor(value / 128))];

const idBytes = (id: string) => hexToBytes(id.slice(1, 41));

/** By default a message of Ana's browser. */
export function bytesOf(fields: Fields): string {
  const { kind = MESSAGE, user = 1, room = ROOM, time = 0, advance, target, body } = fields;
  const { device = hashOf(fromBase64(KEY.publicKey)).slice(0, 6) } = fields;
  // A time beyond every clock is reached by an advance.
  const [clock, ahead] = time < 2 ** 48 ? [time, advance] : [0, varint(time)];
  const { version = 3, basis = `$${"ee".repeat(20)}`, link } = fields;
  const isSalted = kind >= MESSAGE && kind <= MESSAGE + 2;
  const isTalk = version === 3 && (isSalted || [MESSAGE + 3, KIND.keep, 25].includes(kind));
  const ties = isTalk
    ? join(
        kind === KIND.keep ? [0] : [],
        idBytes(room).slice(0, 4),
        idBytes(basis).slice(0, 18),
        link ? [...idBytes(link).slice(0, 10), 1, 255] : [],
      )
    : idBytes(room);
  return toBase64(
    join(
      [(version << 5) | kind, (target ? 1 : 0) | (link ? 4 : 0) | (ahead ? 64 : 0), user],
      hexToBytes(device),
      isTalk ? [] : [0],
      hexToBytes(clock.toString(16).padStart(12, "0")),
      ahead ?? [],
      ties,
      target ? idBytes(target) : [],
      isSalted ? crypto.getRandomValues(new Uint8Array(8)) : [],
      typeof body === "string" ? utf8ToBytes(body) : body,
      new Uint8Array(64),
    ),
  );
}

export const eventIdOf = (event: string) =>
  `$${idOf(parse(fromBase64(event)), new Uint8Array(64))}`;

/** No two of its drafts of a message are alike. */
export class Gateway {
  power: "on" | "off" = "on";
  isFull = false;
  /** The text of each distinct event that it has stored. */
  readonly events = new Map<string, string>();
  /** The events of others that it holds, by id. */
  readonly others = new Map<string, string>();
  private readonly uploaded = new Map<string, Parsed>();
  delivery = "only_on_this_device";
  /** The latest time in the order that it can give a draft, or place an event at. */
  timeMax = Infinity;
  /** The earliest time that it gives a draft which has no kept place. */
  now = () => 0;
  online = false;
  /** What it makes of each draft before it offers it. */
  tamper = (fields: Fields) => fields;
  fitness = 4;
  hosts = [WEST];
  /** Needs that it gives with every draft. */
  extraNeeds: string[] = [];
  /** Whether it can read an event. One that it cannot fails the whole request. */
  reads = (_event: string) => true;
  /** What a request waits for, before it is served. */
  delay = (_path: string, _signal: AbortSignal): Promise<void> | undefined => undefined;
  /** An answer that comes in parts, in place of the usual one. */
  stream = (_path: string, _signal: AbortSignal): ReadableStream | undefined => undefined;
  /** Its answer to a signature. */
  signed = (): [status: number, json: unknown] => [200, {}];
  /** The least time that each request for a draft has named. */
  readonly notBefores: number[] = [];
  /** For each, whether it held the talk that the request named as its previous. */
  readonly heldPrevious: boolean[] = [];
  readonly namedPrevious: string[] = [];

  constructor(private readonly name: string) {}

  /** Its stream of syncs, while nothing happens. It closes no connection when it loses power. */
  heartbeats(signal: AbortSignal): ReadableStream {
    let isDead = false;
    return new ReadableStream({
      start: (stream) => signal.addEventListener("abort", () => stream.error(signal.reason)),
      pull: async (stream) => {
        await new Promise((wake) => setTimeout(wake, 1_000));
        isDead ||= this.power === "off" || signal.aborted;
        const line = JSON.stringify({ "chat.harbor.host": { fitness: this.fitness } });
        if (!isDead) stream.enqueue(utf8ToBytes(`${line}\n`));
      },
    });
  }

  texts = () => [...this.events.values()];

  /** The messages that it can place and that are not deleted, in the room's order. */
  shown(): Parsed[] {
    const placed = [...this.uploaded].filter(([, event]) => this.places(event));
    const deleted = placed.map(
      ([, { kind, target, declaredTime }]) =>
        kind === "redaction" && this.uploaded.get(target!)!.declaredTime < declaredTime && target,
    );
    return placed
      .filter(([id, { kind }]) => kind === "message" && !deleted.includes(id))
      .map(([, event]) => event)
      .sort((a, b) => a.declaredTime - b.declaredTime);
  }

  shownTexts = () => this.shown().map(({ body }) => new TextDecoder().decode(body));

  private places({ target, previous, declaredTime }: Parsed): boolean {
    const [, linked] = [...this.uploaded].find(([id]) => previous && id.startsWith(previous)) ?? [];
    if (previous && !(linked && linked.declaredTime < declaredTime && this.places(linked)))
      return false;
    const own = this.uploaded.get(target ?? "");
    const hasTarget = own ? this.places(own) : !target || this.others.has(`$${target}`);
    return hasTarget && declaredTime <= this.timeMax;
  }

  answer(path: string, hasToken: boolean, body: any): [status: number, json: unknown] {
    if (path.endsWith("/device/challenge")) return [200, { challenge: "" }];
    if (path.endsWith("/device/login")) return [200, { access_token: this.name }];
    if (path.endsWith("/fitness")) return [200, { fitness: this.fitness }];
    if (!hasToken) return [401, {}];
    if (path.endsWith("/host"))
      return [200, { name: this.name, users: 1, hosts: this.hosts, fitness: this.fitness }];
    if (path.endsWith("/status")) return [200, { online: this.online }];
    if (path.endsWith("/needs"))
      return [200, { needs: body.ids.map((id: string) => this.others.get(id)) }];
    if (path.includes("?chat.harbor.")) return this.draft(path, body);
    if (this.isFull) return [507, { errcode: "CHAT.HARBOR_STORAGE_FULL" }];
    if (path.includes("/drafts/")) return this.signed();
    if (JSON.stringify(body).length > 65_536) return [413, { errcode: "M_TOO_LARGE" }];
    if (!body.events.every(({ draft }: { draft: string }) => this.reads(draft)))
      return [400, { errcode: "M_BAD_JSON" }];
    for (const need of body.needs ?? [])
      if (need !== DEVICE.enrolment) this.others.set(eventIdOf(need), need);
    const events = body.events.map(({ draft, signature }: Record<string, string>) => {
      const event = parse(fromBase64(draft!));
      const { kind, body } = event;
      this.uploaded.set(idOf(event, fromBase64(signature!)), event);
      this.events.set(signature!, kind === "message" ? new TextDecoder().decode(body) : kind);
      return { delivery: this.delivery, verdict: this.places(event) ? "accepted" : "waiting" };
    });
    return [200, { events }];
  }

  private draft(path: string, request: any): [status: number, json: unknown] {
    const { searchParams } = new URL(path, WEST);
    const asked = searchParams.get("chat.harbor.at") ?? searchParams.get("chat.harbor.not_before")!;
    if (!/^[0-9]{1,18}$/.test(asked)) return [400, { errcode: "M_INVALID_PARAM" }];
    const notBefore = Number(asked);
    this.notBefores.push(notBefore);
    const previous = searchParams.get("chat.harbor.previous")!;
    this.namedPrevious.push(previous);
    this.heldPrevious.push(this.uploaded.has(previous.slice(1)));
    const now = searchParams.has("chat.harbor.at") ? 0 : this.now();
    const time = Math.min(Math.max(notBefore, now), this.timeMax);
    const target = request["m.relates_to"]?.["m.in_reply_to"]?.event_id;
    if (target && !this.others.has(target)) return [404, { errcode: "M_NOT_FOUND" }];
    const fields = path.includes("/join")
      ? { kind: KIND.join, body: [0], time }
      : { body: request.body, time, target };
    const more_needs = target ? [...this.others.keys()] : [];
    return [428, { draft: bytesOf(this.tamper(fields)), time, needs: this.extraNeeds, more_needs }];
  }
}
