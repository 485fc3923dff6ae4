import { computed, effect, signal, untracked } from "@preact/signals";
import { HARBOR } from "../../common/api";
import { isHeldAtHost, copyAtHost } from "./Absences";
import { orderOf, type RoomEvent } from "./events";
import { isReadable } from "./messages";
import { registersIn } from "./pins";
import { isFinal, keepTrying, roomPath } from "./requests";
import { isAnnouncements, type Room } from "./Room";
import type { Session } from "./Session";

/** No sync tells of a room that the user is not in. */
const OUTSIDER_POLL_MILLIS = 5_000;
/** For a venue that seems to have no announcements. */
const SEEKING_MILLIS = 60_000;
/** While the host lacks something that the page has shown. */
const DOUBT_MILLIS = 15_000;
const ENDED_MAX = 50;

interface Step {
  event_id: string;
  order: string;
}

/** As `/urgent` gives it. See docs/client-api.md. */
export interface Announcement {
  room_id: string;
  /** Of the wording in force. */
  event_id: string;
  /** An earlier release kept none. */
  wordings?: string[];
  sender_name: string;
  origin_server_ts: number;
  body: string;
  pin: Step;
  edit?: Step;
}

/** A host's word on one room. */
interface Told {
  chunk: Announcement[];
  /** For those that were asked about, the last write, the deletion or the withdrawing act. */
  ends?: Record<string, Step | undefined>;
}

/** One that has ended is kept too, or a host that is behind could bring it back. */
type Kept = Announcement & { dismissed?: boolean; end?: Step };

const stepOf = (event: RoomEvent): Step => ({ event_id: event.event_id, order: orderOf(event) });
const latestOf = ({ pin, edit }: Announcement) => [pin.order, edit?.order ?? ""].sort()[1]!;

/** The event that gave it its present words, which are what is counted. */
export const editionOf = ({ pin, edit }: Announcement) =>
  (edit && edit.order > pin.order ? edit : pin).event_id;

/**
 * The urgent announcements that are running, for members of the announcements and for others. They
 * are kept in the browser, so they show with no host. A dismissal holds for one wording and one pin.
 */
export class UrgentNews {
  private readonly kept = signal<readonly Kept[]>([]);
  /** Where someone who is in no announcements asks. */
  private outside: string | undefined;

  /** The latest first. */
  readonly running = computed(() =>
    this.kept.value.filter((each) => !each.end && !this.endOf(each)),
  );
  readonly shown = computed(() => this.running.value.filter((each) => !each.dismissed));

  constructor(private readonly session: Session) {
    this.reload();
  }

  /** Another tab may have dismissed one. */
  reload() {
    this.kept.value = this.session.shelf.get<Kept[]>("urgent") ?? this.kept.peek();
  }

  /** The running one that this message is a wording of. */
  find(message: string): Announcement | undefined {
    return this.running.value.find((each) => wordingsOf(each).includes(message));
  }

  dismiss(id: string) {
    this.keep(this.kept.value.map((it) => (it.event_id === id ? { ...it, dismissed: true } : it)));
  }

  /** Returns the way to stop. */
  follow(): () => void {
    const rounds = signal(0);
    const joined = () =>
      this.session.rooms.value.filter(
        (it) => it.membership.value === "join" && isAnnouncements(it),
      );
    // Differs whenever an announcement may have changed.
    const grounds = computed(() => JSON.stringify([rounds.value, joined().map(groundsIn)]));
    return effect(() => {
      if (!grounds.value || this.session.connection.value !== "live") return undefined;
      let [isCurrent, timer] = [true, undefined as ReturnType<typeof setTimeout> | undefined];
      const stop = untracked(() =>
        keepTrying(async () => {
          const rooms = joined();
          let told = await (rooms.length > 0 ? this.readIn(rooms) : this.readOutside());
          if (!isCurrent) return;
          // What is new shows first, whatever becomes of the questions about the old.
          let disputed = this.take(told, new Set());
          if (rooms.length > 0 && disputed.length > 0) {
            told = await this.withEnds(told, rooms);
            if (!isCurrent) return;
            disputed = this.take(told, new Set());
          }
          const held = await Promise.all(disputed.map((each) => this.hostHoldsAllOf(each)));
          if (!isCurrent) return;
          const settled = disputed.filter((_, index) => held[index]).map((each) => each.event_id);
          if (settled.length > 0) this.take(told, new Set(settled));
          const again = (millis: number) => (timer = setTimeout(() => rounds.value++, millis));
          if (rooms.length === 0) again(this.outside ? OUTSIDER_POLL_MILLIS : SEEKING_MILLIS);
          else if (held.includes(false)) again(DOUBT_MILLIS);
        }),
      );
      return () => {
        isCurrent = false;
        clearTimeout(timer);
        stop();
      };
    });
  }

  private async readIn(rooms: Room[]): Promise<Told> {
    return united(await Promise.all(rooms.map((room) => loadedIn(room) ?? this.ask(room.id))));
  }

  /** Only the host can name the act that has withdrawn one, or an end that lay in a gap. */
  private async withEnds({ chunk }: Told, rooms: Room[]): Promise<Told> {
    const { ends } = united(await Promise.all(rooms.map((room) => this.ask(room.id, chunk))));
    return { chunk: chunk.filter((each) => !afterPin(each, ends?.[each.event_id])), ends };
  }

  private async readOutside(): Promise<Told> {
    try {
      const path = `${HARBOR}/announcements`;
      this.outside ??= (await this.session.request<{ room_id: string }>("GET", path)).room_id;
      return await this.ask(this.outside);
    } catch (failure) {
      if (isFinal(failure)) return { chunk: [] };
      throw failure;
    }
  }

  private ask(room: string, others: Announcement[] = []): Promise<Told> {
    const shown = [...new Set([...others, ...this.kept.peek()].flatMap(namesOf))];
    const query = shown.length > 0 ? `?shown=${shown.slice(0, ENDED_MAX).join()}` : "";
    return this.session.request<Told>("GET", HARBOR + roomPath(room, "urgent") + query);
  }

  /**
   * Takes the host's word where it is later than the page's. Returns those for which it is not.
   *
   * @param settled those of which the host holds all that the page has seen, so that its word counts
   */
  private take({ chunk, ends }: Told, settled: Set<string>): Kept[] {
    let next: Kept[] = chunk;
    const disputed: Kept[] = [];
    for (const kept of this.kept.peek()) {
      if (settled.has(kept.event_id)) continue;
      const now = next.find((each) => isSame(each, kept));
      const told = namesOf(kept).map((id) => afterPin(kept, ends?.[id]));
      const end = lastOf([kept.end, this.endOf(kept), ...told]);
      if (now && (end ? lastWriteOf(now) >= end.order : isAsLate(now, kept))) continue;
      const wordings = [...new Set([...wordingsOf(now ?? kept), ...wordingsOf(kept)])];
      const stands = isEndOfWording(kept)
        ? kept
        : { ...(end ? { ...kept, body: "", end } : merged(kept, now)), wordings };
      next = [...next.filter((each) => each !== now), stands];
      if (now || !end) disputed.push(stands);
    }
    this.show([...next]);
    return disputed;
  }

  private async hostHoldsAllOf({ room_id, event_id, pin, edit, end }: Kept): Promise<boolean> {
    const { request } = this.session;
    if (end) return isHeldAtHost(request, end.event_id);
    const ids = [pin.event_id, edit?.event_id ?? event_id];
    return (await Promise.all(ids.map((id) => copyAtHost(request, room_id, id)))).every(Boolean);
  }

  private show(all: Kept[]) {
    // An older build kept only ids, which say nothing of a later wording.
    const formerly = this.session.shelf.get<string[]>("dismissed") ?? [];
    const isDismissed = ({ event_id, body, pin, edit }: Announcement) => {
      const kept = this.kept.peek().find((each) => each.event_id === event_id);
      if (!kept) return formerly.includes(event_id) && !edit;
      return kept.dismissed && kept.body === body && kept.pin.order >= pin.order;
    };
    all.sort((a, b) => (latestOf(a) < latestOf(b) ? 1 : -1));
    this.keep([
      ...all.filter(({ end }) => !end).map((each) => ({ ...each, dismissed: isDismissed(each) })),
      ...all.filter(({ end }) => end).slice(0, ENDED_MAX),
    ]);
  }

  private keep(all: Kept[]) {
    if (JSON.stringify(all) === JSON.stringify(this.kept.peek())) return;
    this.kept.value = all;
    this.session.shelf.put("urgent", all);
  }

  /** The end or the deletion that a member's page holds. */
  private endOf(announcement: Announcement): Step | undefined {
    const room = this.session.room(announcement.room_id);
    const deletion = room?.message(announcement.event_id)?.deletion;
    if (deletion) return stepOf(deletion);
    const ended = (room ? registersIn(room) : []).filter(
      ({ isUrgent, wordings }) =>
        !isUrgent &&
        (wordings.includes(announcement.event_id) ||
          (wordings.includes(wordingsOf(announcement)[0]!) && areLoaded(room!, wordings))),
    );
    return afterPin(announcement, lastOf(ended.map(({ write }) => stepOf(write.event))));
  }
}

const united = (all: Told[]): Told => ({
  chunk: all.flatMap(({ chunk }) => chunk),
  ends: Object.assign({}, ...all.map(({ ends }) => ends)),
});

const afterPin = ({ pin }: Announcement, end?: Step) =>
  end && end.order > pin.order ? end : undefined;

const wordingsOf = ({ wordings, event_id }: Announcement) => wordings ?? [event_id];

/** A host that lacks its wording may know it by its first message. */
const namesOf = (announcement: Announcement) => [
  announcement.event_id,
  wordingsOf(announcement)[0]!,
];

const lastOf = (steps: (Step | undefined)[]) =>
  steps.reduce((last, each) => (each && each.order > (last?.order ?? "") ? each : last), undefined);

/** As an earlier release kept them. Its announcement may have gone on in other words. */
const isEndOfWording = ({ end, wordings }: Kept) => end && !wordings;

const isSame = (one: Kept, other: Kept) =>
  isEndOfWording(one) || isEndOfWording(other)
    ? one.event_id === other.event_id
    : wordingsOf(one).some((id) => wordingsOf(other).includes(id));

const lastWriteOf = ({ pin, end }: Kept) => (end ?? pin).order;

const editOf = ({ edit }: Announcement) => edit?.order ?? "";

const hasLaterWords = (one: Kept, other: Kept) =>
  one.event_id === other.event_id ? editOf(one) > editOf(other) : latestOf(one) > latestOf(other);

const isAsLate = (one: Kept, other: Kept) =>
  lastWriteOf(one) >= other.pin.order && (!!one.end || !hasLaterWords(other, one));

/** The later edit under the later pin. Each side of a split may have one of the two. */
const merged = (kept: Kept, now = kept): Kept => ({
  ...(hasLaterWords(now, kept) ? now : kept),
  pin: now.pin.order > kept.pin.order ? now.pin : kept.pin,
});

const urgentIn = (room: Room) => registersIn(room).filter(({ isUrgent }) => isUrgent);

const areLoaded = (room: Room, messages: string[]) =>
  messages.map((id) => room.message(id)).every((each) => each && room.timeline.covers(each.order));

function groundsIn(room: Room) {
  const { timeline } = room;
  return [
    timeline.gaps.value,
    registersIn(room).map(({ write }) => write.event.event_id),
    loadedIn(room) ??
      urgentIn(room).map(({ wording, wordings }) => [
        timeline.get(wording),
        wordings.map((each) => timeline.changesTo(each)),
        timeline.withdrawnElsewhere.value.size,
      ]),
  ];
}

/** Undefined if only the node can tell how one reads: it lies before what is loaded, or a replaced wording was changed since. */
function loadedIn(room: Room): Told | undefined {
  const running: Announcement[] = [];
  for (const { wordings, wording, write } of urgentIn(room)) {
    const message = room.message(wording);
    if (!message || !areLoaded(room, wordings)) return undefined;
    const isChanged = (id: string) =>
      [room.message(id)!.edit, room.message(id)!.deletion].some(
        (change) => change && orderOf(change) > orderOf(write.event),
      );
    if (wordings.some((id) => id !== wording && isChanged(id))) return undefined;
    if (!isReadable(message)) continue;
    running.push({
      room_id: room.id,
      event_id: wording,
      wordings,
      sender_name: room.state.nameOf(message.sender),
      origin_server_ts: message.time,
      body: message.text,
      pin: stepOf(write.event),
      edit: message.edit && stepOf(message.edit),
    });
  }
  return { chunk: running };
}
