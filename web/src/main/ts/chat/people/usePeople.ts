import { useEffect, useState } from "preact/hooks";
import { HARBOR } from "../../common/api";
import type { Member } from "../model/Roll";
import type { Session } from "../model/Session";
import { holderOf, userNumbered } from "./badges";

const TYPING_MILLIS = 150;
/** A phone may have to ask other nodes, whose answers come later. */
const AGAIN_MILLIS = 1_000;
const FOUND_MAX = 30;

export type Person = Pick<Member, "user" | "name" | "staff" | "visitor"> & {
  /** She is on the organiser's list, and has not signed in. */
  isAwaited?: boolean;
};

interface Answer {
  results: {
    user_id: string;
    display_name: string;
    "chat.harbor.staff"?: boolean;
    "chat.harbor.visitor"?: boolean;
    "chat.harbor.awaited"?: boolean;
  }[];
  limited: boolean;
  "chat.harbor.searching"?: boolean;
  "chat.harbor.incomplete"?: boolean;
}

interface Found {
  term: string;
  people: Person[];
  /** The badge that the term names, if nobody is known to have signed in with it. */
  awaited?: string;
  limited?: boolean;
  /** The phone is asking other nodes, and more may come. */
  searching?: boolean;
  /** No server has answered, so only those nearby were found. */
  incomplete?: boolean;
  failure?: unknown;
}

/** The others in the venue whose name or badge's number fits. Undefined until the node has said. */
export function usePeople(session: Session, term: string): Found | undefined {
  const [found, setFound] = useState<Found>();
  useEffect(() => {
    if (!term.trim()) return undefined;
    let isWanted = true;
    const search = async (): Promise<Found> => {
      const body = { search_term: term, limit: FOUND_MAX };
      const answer = await session.request<Answer>("POST", `${HARBOR}/user_directory/search`, body);
      const people = answer.results
        .filter(({ user_id }) => user_id !== session.user)
        .map((each) => ({
          user: each.user_id,
          name: each.display_name,
          staff: each["chat.harbor.staff"],
          visitor: each["chat.harbor.visitor"],
          isAwaited: each["chat.harbor.awaited"],
        }));
      const numbered = userNumbered(term);
      const mayBeAwaited =
        numbered &&
        !answer["chat.harbor.searching"] &&
        !people.some(({ user }) => user === numbered);
      return {
        term,
        people,
        awaited:
          mayBeAwaited && (await holderOf(session, numbered)) === "unknown" ? numbered : undefined,
        limited: answer.limited,
        searching: answer["chat.harbor.searching"],
        incomplete: answer["chat.harbor.incomplete"],
      };
    };
    const show = async () => {
      const result: Found = await search().catch((failure) => ({ term, people: [], failure }));
      if (!isWanted) return;
      setFound(result);
      if (result.searching || result.incomplete || result.failure)
        timer = setTimeout(show, AGAIN_MILLIS);
    };
    let timer = setTimeout(show, TYPING_MILLIS);
    return () => {
      isWanted = false;
      clearTimeout(timer);
    };
  }, [term]);
  if (found?.term !== term) return undefined;
  return {
    ...found,
    people: found.people
      .filter(({ user }) => !session.screening.removalOf(user))
      .map((each) => ({ ...each, name: session.screening.listedName(each.user, each.name) })),
  };
}
