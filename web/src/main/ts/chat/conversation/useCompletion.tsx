import { useId, useMemo, useState } from "preact/hooks";
import { t } from "../../common/i18n";
import type { Room } from "../model/Room";
import { badgeOf, type Member, isVenueItself } from "../model/Roll";
import { folded, mentionBegun } from "../text/names";
import { UNSPACED } from "../text/scripts";
import { plain } from "../ui/SearchBox";
import { Avatar } from "../ui/Avatar";
import { StaffMark } from "../members/StaffMark";

const RECENT_MESSAGES = 100;
const OFFERED_MAX = 6;

/** For a press beside the field, which would otherwise put a phone's keyboard away. */
export const keepFocus = (event: Event) => event.preventDefault();

/** Offers members' names after an `@`, those who spoke last first. */
export function useCompletion(room: Room, field: () => HTMLTextAreaElement) {
  const id = useId();
  const [begun, setBegun] = useState<ReturnType<typeof mentionBegun>>();
  const [chosen, setChosen] = useState(0);
  const members = begun && room.state.members.value;
  const offered = useMemo(
    () => (begun ? completions(likeliest(room), begun.typed) : []),
    [begun, members],
  );
  const close = () => setBegun(undefined);
  const accept = (member: Member) => {
    field().setRangeText(`@${member.name} `, begun!.at, begun!.at + 1 + begun!.typed.length, "end");
    room.draft.pick(member, field().value);
    close();
  };
  const open = offered.length > 0;
  return {
    close,
    look() {
      const mention = mentionBegun(field().value.slice(0, field().selectionStart));
      if (mention) void room.state.roll.loadAll();
      setBegun(mention);
      setChosen(0);
    },
    takes(key: string): boolean {
      if (!open) return false;
      const step = { ArrowDown: 1, ArrowUp: offered.length - 1 }[key];
      if (step !== undefined) setChosen((chosen + step) % offered.length);
      else if (key === "Enter" || key === "Tab") accept(offered[chosen]!);
      else if (key === "Escape") close();
      else return false;
      return true;
    },
    aria: {
      "aria-autocomplete": "list" as const,
      "aria-controls": open ? id : undefined,
      "aria-activedescendant": open ? `${id}-${chosen}` : undefined,
    },
    list: open && (
      <ul
        class="completions"
        id={id}
        role="listbox"
        aria-label={t("People")}
        onMouseDown={keepFocus}
      >
        {offered.map((member, i) => (
          <li
            id={`${id}-${i}`}
            role="option"
            aria-selected={i === chosen}
            onClick={() => accept(member)}
          >
            <Avatar id={member.user} name={member.name} size="small" />
            <bdi>{member.name}</bdi> <span class="quiet">{badgeOf(member.user)}</span>
            {member.staff && <StaffMark />}
          </li>
        ))}
      </ul>
    ),
  };
}

/** The first few of `members` who have a word of their name that begins so. */
export function completions(members: Iterable<Member>, typed: string): Member[] {
  const wanted = (UNSPACED.test(typed) ? "" : " ") + plain(folded(typed));
  const found = new Set<Member>();
  for (const member of members) {
    if (member.membership === "join" && ` ${plain(folded(member.name))}`.includes(wanted))
      found.add(member);
    if (found.size === OFFERED_MAX) break;
  }
  return [...found];
}

function likeliest(room: Room): Member[] {
  const members = room.state.members.value;
  const speakers = room.messages.value.slice(-RECENT_MESSAGES).reverse();
  return [
    ...speakers.flatMap(({ sender }) => members.get(sender) ?? []),
    ...members.values(),
  ].filter(({ user }) => user !== room.session.user && !isVenueItself(user));
}
