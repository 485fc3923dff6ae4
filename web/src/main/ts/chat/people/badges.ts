import { Refusal } from "../../common/api";
import { isVenueItself } from "../model/Roll";
import type { Session } from "../model/Session";

const NUMBER_MAX = 0xffff;

/** The user whom a term such as "17" or "u17" names. */
export function userNumbered(term: string): string | undefined {
  const number = Number(/^u?([1-9]\d{0,4})$/i.exec(term.trim())?.[1]);
  const user = `@u${number}:harbor`;
  return number <= NUMBER_MAX && !isVenueItself(user) ? user : undefined;
}

/** A node knows a badge only once someone has signed in with it. */
export function holderOf(session: Session, user: string): Promise<"person" | "server" | "unknown"> {
  return session
    .request<Record<string, unknown>>("GET", `/profile/${encodeURIComponent(user)}`)
    .then(
      (profile) => (profile["chat.harbor.server"] ? "server" : "person"),
      (failure) =>
        failure instanceof Refusal &&
        (failure.status === 404 || failure.errcode === "CHAT.HARBOR_CATCHING_UP")
          ? "unknown"
          : Promise.reject(failure),
    );
}
