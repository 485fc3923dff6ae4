import { locale, t } from "../../common/i18n";
import { plain } from "../ui/SearchBox";

export interface Talk {
  /** The 12 hexadecimal digits of its setting's key. It stays when the talk moves. */
  id: string;
  title: string;
  /** With the venue's offset, as in 2027-02-01T10:00+01:00. */
  start: string;
  end: string;
  hall: string;
  track: string;
  people: string;
  room: string;
  language?: string;
  /** Whether it has an abstract or links. */
  detailed?: boolean;
  /** Where it was at first, if it has moved. */
  was?: Pick<Talk, "start" | "hall">;
  isCancelled?: boolean;
}

export interface Group {
  heading: string;
  talks: Talk[];
}

/** A night's talks belong together, on whichever side of midnight. */
const SOON_MILLIS = 3 * 3_600_000;

export const alphabetically = new Intl.Collator([], { numeric: true }).compare;

export const inOrder = (talks: Talk[]) =>
  talks.sort((a, b) => Date.parse(a.start) - Date.parse(b.start) || alphabetically(a.hall, b.hall));

/** Making one takes longer than drawing a row, and the language is not known at first. */
let clock: Intl.DateTimeFormat | undefined;

/** As the venue's clocks show it, wherever this device thinks it is. */
export const clockOf = (time: string) =>
  (clock ??= new Intl.DateTimeFormat(locale, {
    hour: "2-digit",
    minute: "2-digit",
    hourCycle: "h23",
    timeZone: "UTC",
  })).format(new Date(`${time.slice(0, 16)}Z`));

const dateOf = ({ start }: Pick<Talk, "start">) => start.slice(0, 10);
export const dayOf = (talk: Pick<Talk, "start">) =>
  new Date(dateOf(talk)).toLocaleDateString(locale, {
    weekday: "long",
    day: "numeric",
    month: "long",
    timeZone: "UTC",
  });

/** How far the venue's clocks are ahead of UTC at a talk. */
export const offsetMinutesAt = ({ start }: Talk) =>
  Math.ceil((Date.parse(`${start.slice(0, 16)}Z`) - Date.parse(start)) / 60_000);

/** What is on, and what follows in each hall on the day of the next talk. The talks are in order. */
export function nowAndNext(talks: Talk[], now: number): Group[] {
  const running = talks.filter(
    ({ start, end }) => Date.parse(start) <= now && now < Date.parse(end),
  );
  const coming = talks.filter(({ start }) => Date.parse(start) > now);
  const groups = [
    { heading: t("Now"), talks: running.sort((a, b) => alphabetically(a.hall, b.hall)) },
  ];
  const [first] = coming;
  if (first) {
    const today = new Date(now + offsetMinutesAt(first) * 60_000).toISOString();
    const halls = new Set<string>();
    groups.push({
      heading: today.startsWith(dateOf(first))
        ? t("Next")
        : t("Next, on {day}", { day: dayOf(first) }),
      talks: coming
        .filter(
          (talk) =>
            dateOf(talk) === dateOf(first) ||
            Date.parse(talk.start) - Date.parse(first.start) <= SOON_MILLIS,
        )
        .filter((talk) => !halls.has(talk.hall) && (talk.isCancelled || halls.add(talk.hall))),
    });
  }
  return groups.filter((group) => group.talks.length > 0);
}

export function byDay(talks: Talk[]): Group[] {
  const groups: Group[] = [];
  for (const talk of talks) {
    const last = groups[groups.length - 1];
    if (last && dateOf(last.talks[0]!) === dateOf(talk)) last.talks.push(talk);
    else groups.push({ heading: dayOf(talk), talks: [talk] });
  }
  return groups;
}

const searched = new WeakMap<Talk, string>();

/** Those that have each word in their title, speakers, hall or track. */
export function matching(talks: Talk[], term: string): Talk[] {
  const words = plain(term).split(/\s+/).filter(Boolean);
  const textOf = (talk: Talk) => {
    if (!searched.has(talk))
      searched.set(talk, plain([talk.title, talk.people, talk.hall, talk.track].join(" ")));
    return searched.get(talk)!;
  };
  return talks.filter((talk) => words.every((word) => textOf(talk).includes(word)));
}
