import { signal } from "@preact/signals";
import { type Choices, laterIn, mergedChoices } from "./choices";
import type { Sync } from "./events";
import {
  areSame,
  deltaOf,
  type Marks,
  mergedMarks,
  NOTHING_READ,
  readMarks,
  writeMarks,
  type WrittenMarks,
} from "./readMarks";
import { isFinal, roomPath } from "./requests";
import type { Session } from "./Session";

const [CHOICES, READ] = ["chat.harbor.choices", "chat.harbor.read"];

/** Each upload is a write to the host's disk, so the gaps double while she goes on reading. */
const [GAP_MIN_MILLIS, GAP_MAX_MILLIS] = [1_000, 10_000];
/** A whole hall sees a message at once, so the pages of a large room draw their times. */
const [SPREAD_FROM_MEMBERS, SPREAD_MILLIS_PER_MEMBER] = [100, 2];
/** A request's body is limited. */
const CHOICES_AT_ONCE = 500;

/** What one host has. Marks that it has refused for good count as had. */
interface AtHost {
  choices: Choices;
  /** They are tried again with her next choice, which may make room. */
  refused: Choices;
  marks: Map<string, Marks>;
}

type Outcome = "stored" | "refused" | "unfit" | "unknown";

/**
 * Keeps the user's own state level between this browser and its host, which passes it on to her
 * other hosts. Both only ever merge, so nothing depends on the order of uploads, or on a lost one.
 */
export class AccountSync {
  /** How often a host has refused some of her choices, which then hold only in this browser. */
  readonly refusals = signal(0);
  /** Whose messages a host has left out of what this page has. */
  private hidden: string[] = [];
  /** Undefined until a host has said. */
  private atHost: AtHost | undefined;
  private timer: ReturnType<typeof setTimeout> | undefined;
  private gapMillis = GAP_MIN_MILLIS;
  private uploadedAt = -Infinity;

  constructor(private readonly session: Session) {}

  /**
   * Takes in a sync's part that is about no room.
   *
   * @returns whether the host has stopped hiding someone, whose messages must then be fetched
   */
  apply(sync: Sync): boolean {
    const afresh = sync["chat.harbor.afresh"];
    if (afresh || !this.atHost) this.atHost = { choices: {}, refused: {}, marks: new Map() };
    const { atHost } = this;
    const choices = contentIn<Choices>(sync, CHOICES) ?? {};
    atHost.choices = mergedChoices(atHost.choices, choices);
    this.session.choices.take(choices);
    if (afresh) this.uploadChoices();
    const list = contentIn<{ ignored_users?: object }>(sync, "m.ignored_user_list");
    if (!list && !afresh) return false;
    const ignored = Object.keys(list?.ignored_users ?? {});
    const shown = this.hidden.filter((user) => !ignored.includes(user));
    // A new host may only have yet to hear of a block.
    const unheard = afresh ? shown.filter(this.session.blocked.has) : [];
    this.hidden = [...ignored, ...unheard];
    return shown.length > unheard.length;
  }

  /** Takes in a room's part, before its events. */
  applyIn(room: string, part: WithAccountData, afresh: boolean) {
    const written = contentIn<WrittenMarks>(part, READ);
    if (written) {
      this.noteMarks(this.atHost!, room, readMarks(written));
      this.session.room(room)?.reading.readElsewhere(readMarks(written));
    }
    if (afresh && this.session.room(room)?.reading.shared.upTo) this.uploadSoon();
  }

  /** @param members how many may be reading what she has just read */
  uploadSoon(members = 0) {
    if (this.timer !== undefined || this.session.isStopped) return;
    const isBusy = Math.abs(Date.now() - this.uploadedAt) < GAP_MAX_MILLIS;
    this.gapMillis = isBusy ? Math.min(GAP_MAX_MILLIS, 2 * this.gapMillis) : GAP_MIN_MILLIS;
    const spread = Math.max(0, members - SPREAD_FROM_MEMBERS) * SPREAD_MILLIS_PER_MEMBER;
    const latest = Math.min(GAP_MAX_MILLIS, this.gapMillis + spread);
    const earliest = Math.max(latest - spread, Math.min(this.gapMillis, GAP_MAX_MILLIS / 2));
    this.timer = setTimeout(() => this.upload(), earliest + Math.random() * (latest - earliest));
  }

  /** Gives the host all that it lacks, at once. Settles when the host has answered, or failed to. */
  async upload() {
    this.stop();
    const { atHost } = this;
    if (!atHost) return;
    const uploads = [this.sendChoices(atHost)];
    for (const { id, reading } of this.session.rooms.peek())
      uploads.push(this.sendMarks(atHost, id, reading.shared));
    await Promise.all(uploads);
  }

  /** A phone's node notifies by itself, and a host stops sending what is blocked, so these do not wait. */
  uploadChoices() {
    if (!this.atHost) return;
    this.atHost.refused = {};
    void this.sendChoices(this.atHost);
  }

  /** A request that is too large, or has one bad entry, is halved until the others are through. */
  private async sendChoices(atHost: AtHost) {
    let [atOnce, wasRefused] = [CHOICES_AT_ONCE, false];
    while (atHost === this.atHost && !this.session.isStopped) {
      const settled = mergedChoices(atHost.choices, atHost.refused);
      const lacked = laterIn(this.session.choices.all.peek(), settled).slice(0, atOnce);
      if (lacked.length === 0) break;
      const some = Object.fromEntries(lacked);
      const outcome = await this.put(`/account_data/${CHOICES}`, some);
      if (outcome === "unknown") break;
      if (outcome === "stored") atHost.choices = mergedChoices(atHost.choices, some);
      else if (outcome === "unfit" && lacked.length > 1) atOnce = Math.ceil(lacked.length / 2);
      else [atHost.refused, wasRefused] = [mergedChoices(atHost.refused, some), true];
    }
    if (wasRefused) this.refusals.value++;
  }

  private async sendMarks(atHost: AtHost, room: string, own: Marks) {
    const held = atHost.marks.get(room) ?? NOTHING_READ;
    if (areSame(mergedMarks(held, own), held)) return;
    const path = roomPath(room, "account_data", READ);
    const outcome = await this.put(path, writeMarks(deltaOf(own, held)));
    if (outcome !== "unknown") this.noteMarks(atHost, room, own);
  }

  stop() {
    clearTimeout(this.timer);
    this.timer = undefined;
  }

  private noteMarks({ marks }: AtHost, room: string, more: Marks) {
    marks.set(room, mergedMarks(marks.get(room) ?? NOTHING_READ, more));
  }

  /** If the outcome is unknown, it is soon tried again. */
  private async put(path: string, body: object): Promise<Outcome> {
    this.uploadedAt = Date.now();
    const { user, request } = this.session;
    try {
      await request("PUT", `/user/${encodeURIComponent(user)}${path}`, body);
      return "stored";
    } catch (failure) {
      if (isFinal(failure) && failure.status < 500)
        return [400, 413].includes(failure.status) ? "unfit" : "refused";
      this.uploadSoon();
      return "unknown";
    }
  }
}

type WithAccountData = Pick<Sync, "account_data">;

const contentIn = <T>({ account_data }: WithAccountData, type: string) =>
  account_data?.events.find((each) => each.type === type)?.content as T | undefined;
