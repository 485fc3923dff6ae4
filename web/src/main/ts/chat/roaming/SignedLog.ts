import type { Delivery } from "../model/events";
import { type Table, tableOf } from "../model/Table";

/**
 * An event that this browser has signed. With an empty `eventId` it is a note instead, which shares
 * the table's transactions: a place that is kept for an outbox entry, or a bar to signing one.
 */
export interface Signed {
  /** The outbox entry's id, or for any other event its own. */
  name: string;
  /** An earlier version of the app noted it only on dropping `upload`. */
  eventId?: string;
  room: string;
  /** Its time in the room's order. */
  time: number;
  /** The address of the host that drafted it. */
  host?: string;
  /** Set once another host has accepted it. The one that drafted it may have spoilt it, and lied. */
  isConfirmed?: boolean;
  /** Set if it is not expected to show, so that nothing waits for it or need follow it. */
  isGivenUp?: boolean;
  /** What a host needs to store it. An earlier version dropped it once the event was safe. */
  upload?: { draft: string; signature: string };
  /** Noted once the event is safe on other machines. */
  delivery?: Delivery;
}

/** An enrolment, or another device's event, that one of this browser's events needs. */
export interface Need {
  /** The room, a space, and a hash of the event. */
  key: string;
  event: string;
}

/** What this browser has signed, and all that a host may need to show it. Its tabs share it. */
export interface SignedLog {
  events: Table<Signed>;
  needs: Table<Need>;
}

export const signedLogOf = (user: string): SignedLog => ({
  events: tableOf<Signed>(`harbor/${user}`, "name"),
  needs: tableOf<Need>(`harbor/${user}/needs`, "key"),
});
