import { computed, effect, signal, untracked } from "@preact/signals";
import { HARBOR } from "../../common/api";
import { orderOf, verdictOf, type RoomEvent } from "./events";
import { isReadable } from "./messages";
import { pinEventOf, pinsIn } from "./pins";
import { isFinal, keepTrying, roomPath } from "./requests";
import { isAnnouncements, type Room } from "./Room";
import type { Session } from "./Session";
import { UNEXPLAINED } from "./Timeline";

/** No sync tells of a room that the user is not in. */
const OUTSIDER_POLL_MILLIS = 5_000;
/** For a venue that seems to have no announcements. */
const SEEKING_MILLIS = 60_000;

interface Step {
  event_id: string;
  order: string;
}

/** As `/urgent` gives it. See docs/client-api.md. */
export interface Announcement {
  room_id: string;
  event_id: string;
  sender_name: string;
  origin_server_ts: number;
  body: string;
  pin: Step;
  edit?: Step;
}

type Kept = Announcement & { dismissed?: boolean };

const stepOf = (event: RoomEvent): Step => ({ event_id: event.event_id, order: orderOf(event) });
const latestOf = ({ pin, edit }: Announcement) => [pin.order, edit?.order ?? ""].sort()[1]!;

/**
 * The urgent announcements that are running, for members of the announcements and for others. They
 * are kept in the browser, so they show with no host. A dismissal holds for one wording and one pin.
 */
export class UrgentNews {
  private readonly kept = signal<readonly Kept[]>([]);
  /** Where someone who is in no announcements asks. */
  private outside: string | undefined;

  /** The latest first. */
  readonly shown = computed(() =>
    this.kept.value.filter((each) => !each.dismissed && !this.hasEnded(each)),
  );

  constructor(private readonly session: Session) {
    this.reload();
  }

  /** Another tab may have dismissed one. */
  reload() {
    this.kept.value = this.session.shelf.get<Kept[]>("urgent") ?? this.kept.peek();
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
          const running = await (rooms.length > 0 ? this.readIn(rooms) : this.readOutside());
          if (!isCurrent) return;
          this.take(running);
          const millis = this.outside ? OUTSIDER_POLL_MILLIS : SEEKING_MILLIS;
          if (rooms.length === 0) timer = setTimeout(() => rounds.value++, millis);
        }),
      );
      return () => {
        isCurrent = false;
        clearTimeout(timer);
        stop();
      };
    });
  }

  private async readIn(rooms: Room[]): Promise<Announcement[]> {
    const running: Announcement[] = [];
    for (const room of rooms) {
      const told = loadedIn(room) ?? (await this.ask(room.id));
      const byId = new Map(told.map((each) => [each.event_id, each]));
      // A host that is behind must not take an announcement back, nor bring an old wording back.
      for (const kept of this.kept.peek().filter((each) => each.room_id === room.id)) {
        const now = byId.get(kept.event_id);
        if (this.hasEnded(kept) || (now && latestOf(now) >= latestOf(kept))) continue;
        const grounds = [kept.pin, now ? (kept.edit ?? kept.pin) : kept];
        const held = await Promise.all(grounds.map((each) => hostHolds(room, each.event_id)));
        if (held.includes(false)) byId.set(kept.event_id, kept);
      }
      running.push(...byId.values());
    }
    return running;
  }

  private async readOutside(): Promise<Announcement[]> {
    try {
      const path = `${HARBOR}/announcements`;
      this.outside ??= (await this.session.request<{ room_id: string }>("GET", path)).room_id;
      return await this.ask(this.outside);
    } catch (failure) {
      if (isFinal(failure)) return [];
      throw failure;
    }
  }

  private async ask(room: string): Promise<Announcement[]> {
    const path = HARBOR + roomPath(room, "urgent");
    return (await this.session.request<{ chunk: Announcement[] }>("GET", path)).chunk;
  }

  private take(running: Announcement[]) {
    // An older build kept only ids, which say nothing of a later wording.
    const formerly = this.session.shelf.get<string[]>("dismissed") ?? [];
    const isDismissed = ({ event_id, body, pin, edit }: Announcement) => {
      const kept = this.kept.peek().find((each) => each.event_id === event_id);
      if (!kept) return formerly.includes(event_id) && !edit;
      return kept.dismissed && kept.body === body && kept.pin.order >= pin.order;
    };
    running.sort((a, b) => (latestOf(a) < latestOf(b) ? 1 : -1));
    this.keep(running.map((each) => ({ ...each, dismissed: isDismissed(each) })));
  }

  private keep(all: Kept[]) {
    if (JSON.stringify(all) === JSON.stringify(this.kept.peek())) return;
    this.kept.value = all;
    this.session.shelf.put("urgent", all);
  }

  private hasEnded({ room_id, event_id, pin }: Announcement): boolean {
    const room = this.session.room(room_id);
    const last = room && pinEventOf(room, event_id);
    return last !== undefined && last.content.value !== "urgent" && orderOf(last) > pin.order;
  }
}

const urgentPinsIn = (room: Room) => pinsIn(room).filter((pin) => pin.urgent);

function groundsIn(room: Room) {
  const { timeline } = room;
  return [
    timeline.gaps.value,
    loadedIn(room) ??
      urgentPinsIn(room).map(({ message, event }) => [
        event.event_id,
        timeline.get(message),
        timeline.changesTo(message),
        timeline.withdrawnElsewhere.value.size,
      ]),
  ];
}

/** Undefined if any lies before what is loaded, so that only the node can tell how it reads. */
function loadedIn(room: Room): Announcement[] | undefined {
  const running: Announcement[] = [];
  for (const { message: id, event } of urgentPinsIn(room)) {
    const message = room.message(id);
    if (!message || !room.timeline.covers(message.order)) return undefined;
    if (!isReadable(message)) continue;
    running.push({
      room_id: room.id,
      event_id: id,
      sender_name: room.state.nameOf(message.sender),
      origin_server_ts: message.time,
      body: message.text,
      pin: stepOf(event),
      edit: message.edit && stepOf(message.edit),
    });
  }
  return running;
}

async function hostHolds({ timeline }: Room, id: string): Promise<boolean> {
  const held = timeline.get(id);
  const isSure = held && verdictOf(held) !== UNEXPLAINED && !held.unsigned["chat.harbor.absent"];
  return (isSure && timeline.covers(orderOf(held))) || (await timeline.fetch(id)) !== undefined;
}
