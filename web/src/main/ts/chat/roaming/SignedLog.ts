import { Deliveries } from "../model/Deliveries";
import type { Delivery } from "../model/events";
import { notStored } from "../model/requests";
import { type Table, tableOf } from "../model/Table";
import { idOf, parse } from "./drafts";
import { fromBase64 } from "./signing";

/** Before an outbox entry's name, for the note that keeps its place in the order. */
const PLACE = "place ";

/** An event that this browser has signed. */
export interface Signed {
  /** The outbox entry's id, or for any other event its own. */
  name: string;
  eventId: string;
  room: string;
  /** Its time in the room's order. */
  time: number;
  /** The address of the host that drafted it. */
  host?: string;
  /** Set once another host has accepted it. The one that drafted it may have spoilt it, and lied. */
  isConfirmed?: boolean;
  /** Set if it is not expected to show, so that nothing waits for it or need follow it. */
  isGivenUp?: boolean;
  /** What a host needs to store it. It goes when the event is erased, or in an earlier version safe. */
  upload?: { draft: string; signature: string };
  /** The furthest that any host has said it has come, once that is beyond the first. */
  delivery?: Delivery;
}

/** A time in a room's order that is kept for an outbox entry. */
export interface KeptPlace {
  name: string;
  eventId: "";
  room: string;
  time: number;
}

/** It takes an outbox entry's name, so that no tab can sign that entry. */
interface Bar {
  name: string;
  eventId: "";
  room: "";
  time: 0;
}

/** An earlier version noted an event's id only on dropping its bytes. */
type Unnamed = Omit<Signed, "eventId"> & Required<Pick<Signed, "upload">> & { eventId?: undefined };

/** They are in one table because its transactions are the only lock among tabs. */
export type LogRecord = Signed | Unnamed | KeptPlace | Bar;

/** An enrolment, or another device's event, that one of this browser's events needs. */
export interface Need {
  /** The room, a space, and a hash of the event. */
  key: string;
  event: string;
}

export interface LogTables {
  events: Table<LogRecord>;
  needs: Table<Need>;
}

export const logTablesOf = (user: string): LogTables => ({
  events: tableOf<LogRecord>(`harbor/${user}`, "name"),
  needs: tableOf<Need>(`harbor/${user}/needs`, "key"),
});

/** What this browser has signed, and all that a host may need to show it. Its tabs share it. */
export class SignedLog {
  readonly deliveries = new Deliveries((id) => this.names.has(id) && this.saveDeliveries());
  private readonly names = new Map<string, string>();
  private isSavingSoon = false;

  constructor(private readonly tables: LogTables) {}

  /** The outbox entry that became this event. Only the host that stored it first can say so too. */
  nameOf(eventId: string): string | undefined {
    return this.names.get(eventId);
  }

  /** In order of time. On the way, the log and this page tell each other how far each has come. */
  async events(): Promise<Signed[]> {
    const events = (await this.tables.events.all()).flatMap((each) => this.eventIn(each) ?? []);
    const advanced = events.filter((event) => {
      if (event.delivery) this.deliveries.note(event.eventId, event.delivery);
      const delivery = this.deliveries.of(event.eventId);
      if (delivery === "only_on_this_device" || delivery === event.delivery) return false;
      event.delivery = delivery;
      return true;
    });
    await this.amend(advanced);
    return events.sort((a, b) => a.time - b.time);
  }

  /** A browser whose storage has failed can still read. */
  eventsOrNone(): Promise<Signed[]> {
    return this.events().catch(() => []);
  }

  /** What an outbox entry has become, if anything. */
  async outcomeOf(name: string): Promise<Signed | "barred" | undefined> {
    const record = (await this.tables.events.all(name)).find((each) => each.name === name);
    return record && (this.eventIn(record) ?? "barred");
  }

  /** Logs a request's events, after what they need. */
  async add(events: Signed[], needs: Need[] = []) {
    await this.after(needs, () => this.tables.events.put(events));
    for (const { eventId, name } of events) this.names.set(eventId, name);
  }

  /** Logs an outbox entry's event, unless another tab has signed or barred that entry. */
  async addOnce(event: Signed, needs: Need[]): Promise<Signed | "barred"> {
    const first = await this.after(needs, () => this.tables.events.addIfAbsent(event));
    return this.eventIn(first) ?? "barred";
  }

  /** Without room for the change, the events are only offered to a host once more. */
  async amend(events: Signed[]) {
    if (events.length > 0) await this.tables.events.put(events).catch(() => {});
  }

  needsIn(room: string): Promise<Need[]> {
    return this.tables.needs.all(`${room} `);
  }

  needs(): Promise<Need[]> {
    return this.tables.needs.all();
  }

  dropNeed({ key }: Need): Promise<unknown> {
    return this.tables.needs.remove(key);
  }

  async places(): Promise<KeptPlace[]> {
    return (await this.tables.events.all(PLACE)).filter((each): each is KeptPlace => !each.eventId);
  }

  async placeOf(name: string): Promise<KeptPlace | undefined> {
    return (await this.places()).find((each) => each.name === PLACE + name);
  }

  /** Returns the time that is kept, which is the first that any tab has asked for. */
  async keepPlace(name: string, room: string, time: number): Promise<number> {
    const place: KeptPlace = { name: PLACE + name, eventId: "", room, time };
    return (await this.after([], () => this.tables.events.addIfAbsent(place))).time;
  }

  /** Bars every tab from signing an outbox entry. False if one has signed it. */
  async bar(name: string): Promise<boolean> {
    const bar: Bar = { name, eventId: "", room: "", time: 0 };
    // Without room for this, there is none for a signature either.
    await this.tables.events.addIfAbsent(bar).catch(() => {});
    return typeof (await this.outcomeOf(name).catch(() => undefined)) !== "object";
  }

  async unbar(name: string) {
    if ((await this.outcomeOf(name)) === "barred") await this.tables.events.remove(name);
  }

  private async after<T>(needs: Need[], write: () => Promise<T>): Promise<T> {
    try {
      if (needs.length > 0) await this.tables.needs.put(needs);
      return await write();
    } catch {
      throw notStored();
    }
  }

  private eventIn(record: LogRecord): Signed | undefined {
    if (record.eventId === "") return undefined;
    const event = record.eventId === undefined ? { ...record, eventId: idIn(record) } : record;
    this.names.set(event.eventId, event.name);
    return event;
  }

  /** The next host may not know how far an event has come, and its mark must not go back. */
  private saveDeliveries() {
    if (this.isSavingSoon) return;
    this.isSavingSoon = true;
    queueMicrotask(() => {
      this.isSavingSoon = false;
      void this.eventsOrNone();
    });
  }
}

const idIn = ({ upload }: Unnamed) =>
  `$${idOf(parse(fromBase64(upload.draft)), fromBase64(upload.signature))}`;

export const isInOrder = (event: Signed) => !event.isGivenUp;

export const draftOf = ({ upload }: Signed) => parse(fromBase64(upload!.draft));
