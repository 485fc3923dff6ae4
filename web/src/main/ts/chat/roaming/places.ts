/** Where the user's events stand in a room's order, and how a host is asked for such a place. */
import type { Request } from "../model/requests";

/** Any host can draft a time up to this. Only an attacker takes a room beyond it. */
export const FREE_TIME_MAX = 2 ** 50;

export interface Place {
  notBefore: number;
  /** For one that was written before others that are signed already: the time kept for it. */
  at?: number;
  /** The id of the user's message that it is to follow, even if the host cannot place that yet. */
  previous?: string;
}

/** An event, or a place that is kept for one. */
interface Timed {
  room: string;
  time: number;
  isGivenUp?: boolean;
}

export const timeAfter = (all: Timed[]) =>
  all.reduce((next, { time, isGivenUp }) => (isGivenUp ? next : Math.max(next, time + 1)), 0);

/** The place that a note or an event has, among the user's other events. */
export const placeAt = ({ room, time }: Timed, events: Timed[]): Place => ({
  notBefore: timeAfter(events.filter((each) => each.room === room && each.time < time)),
  at: time,
});

/** A request that can be made for any place. */
export type Ask<T = unknown> = (place: Place) => Promise<T>;

export const asking =
  <T>(send: Request, method: string, path: string, body: unknown): Ask<T> =>
  ({ notBefore, at, previous = "none" }) => {
    const time = at === undefined ? `not_before=${notBefore}` : `at=${at}`;
    const link = `previous=${encodeURIComponent(previous)}`;
    return send<T>(method, `${path}?chat.harbor.${time}&chat.harbor.${link}`, body);
  };
