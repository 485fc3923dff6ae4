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
/** A request's body is limited. */
const CHOICES_AT_ONCE = 500;

/** What one host has, or has refused for good. */
interface AtHost {
  choices: Choices;
  marks: Map<string, Marks>;
  ignored: string[];
}

/**
 * Keeps the user's own state level between this browser and its host, which passes it on to her
 * other hosts. Both only ever merge, so nothing depends on the order of uploads, or on a lost one.
 */
export class AccountSync {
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
    if (afresh || !this.atHost) this.atHost = { choices: {}, marks: new Map(), ignored: [] };
    const { atHost } = this;
    const choices = contentIn<Choices>(sync, CHOICES) ?? {};
    atHost.choices = mergedChoices(atHost.choices, choices);
    this.session.choices.take(choices);
    if (afresh) this.uploadChoices();
    const list = contentIn<{ ignored_users?: object }>(sync, "m.ignored_user_list");
    const before = atHost.ignored;
    if (list) atHost.ignored = Object.keys(list.ignored_users ?? {});
    return before.some((user) => !atHost.ignored.includes(user));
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

  uploadSoon() {
    if (this.timer !== undefined || this.session.isStopped) return;
    const isBusy = Math.abs(Date.now() - this.uploadedAt) < GAP_MAX_MILLIS;
    this.gapMillis = isBusy ? Math.min(GAP_MAX_MILLIS, 2 * this.gapMillis) : GAP_MIN_MILLIS;
    this.timer = setTimeout(() => this.upload(), this.gapMillis);
  }

  /** Gives the host all that it lacks, at once. */
  upload() {
    this.stop();
    const { atHost } = this;
    if (!atHost) return;
    this.uploadChoices();
    for (const { id, reading } of this.session.rooms.peek()) {
      const [own, held] = [reading.shared, atHost.marks.get(id) ?? NOTHING_READ];
      if (areSame(mergedMarks(held, own), held)) continue;
      const path = roomPath(id, "account_data", READ);
      this.put(path, writeMarks(deltaOf(own, held)), () => this.noteMarks(atHost, id, own));
    }
  }

  /** A phone's node notifies by itself, and a host stops sending what is blocked, so these do not wait. */
  uploadChoices() {
    const { atHost } = this;
    const lacked = atHost ? laterIn(this.session.choices.all.peek(), atHost.choices) : [];
    if (!atHost || lacked.length === 0) return;
    const some = Object.fromEntries(lacked.slice(0, CHOICES_AT_ONCE));
    this.put(`/account_data/${CHOICES}`, some, () => {
      atHost.choices = mergedChoices(atHost.choices, some);
      if (lacked.length > CHOICES_AT_ONCE) this.uploadChoices();
    });
  }

  stop() {
    clearTimeout(this.timer);
    this.timer = undefined;
  }

  private noteMarks({ marks }: AtHost, room: string, more: Marks) {
    marks.set(room, mergedMarks(marks.get(room) ?? NOTHING_READ, more));
  }

  private put(path: string, body: object, whenSettled: () => void) {
    this.uploadedAt = Date.now();
    const { user, request } = this.session;
    request("PUT", `/user/${encodeURIComponent(user)}${path}`, body).then(whenSettled, (failure) =>
      isFinal(failure) && failure.status < 500 ? whenSettled() : this.uploadSoon(),
    );
  }
}

type WithAccountData = Pick<Sync, "account_data">;

const contentIn = <T>({ account_data }: WithAccountData, type: string) =>
  account_data?.events.find((each) => each.type === type)?.content as T | undefined;
