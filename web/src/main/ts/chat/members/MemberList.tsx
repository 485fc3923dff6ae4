import { useComputed, useSignal, useSignalEffect } from "@preact/signals";
import { useLayoutEffect, useRef } from "preact/hooks";
import { t } from "../../common/i18n";
import type { Room } from "../model/Room";
import { badgeOf, type Member, isVenueItself } from "../model/Roll";
import { Avatar } from "../ui/Avatar";
import { plain, SearchBox } from "../ui/SearchBox";
import { MemberCard, standingOf } from "./MemberCard";
import { GuestMark } from "./GuestMark";
import { StaffMark } from "./StaffMark";

const ROW_PX = 52;
/** Drawn beyond each edge, so that the Tab key always has a next row to scroll to. */
const SPARE_ROWS = 10;
const byName = new Intl.Collator().compare;

/** Only the rows in view are drawn, so 3,000 members cost no more than 30. */
export function MemberList({ room }: { room: Room }) {
  const term = useSignal("");
  const chosen = useSignal("");
  useSignalEffect(() => void room.state.roll.loadAll());
  const everyone = useComputed(() => inOrder(room));
  // Those who have left are not listed, but can be found, to be banned or blocked.
  const members = useComputed(() =>
    term.value.trim()
      ? matching(everyone.value, term.value)
      : everyone.value.filter(({ membership }) => membership !== "leave"),
  ).value;
  const list = useRef<HTMLUListElement>(null);
  const from = Math.max(0, useRowsAbove(list) - SPARE_ROWS);
  const inView = members.slice(from, from + Math.ceil(innerHeight / ROW_PX) + 2 * SPARE_ROWS);
  const member = room.state.members.value.get(chosen.value);
  return (
    <>
      <SearchBox label={t("Find a member")} term={term} />
      <ul
        ref={list}
        class="rows members"
        aria-label={t("Members")}
        style={{ height: `${members.length * ROW_PX}px` }}
      >
        {inView.map((each, i) => (
          <li
            key={each.user}
            aria-posinset={from + i + 1}
            aria-setsize={members.length}
            style={{ top: `${(from + i) * ROW_PX}px`, height: `${ROW_PX}px` }}
          >
            <button type="button" class="row" onClick={() => (chosen.value = each.user)}>
              <Avatar id={each.user} name={each.name} size="small" />
              <bdi class="name">{each.name}</bdi>
              {each.staff && <StaffMark />}
              {each.visitor && <GuestMark />}
              {each.user === room.session.user && <span class="tag">{t("You")}</span>}
              <span class={`tag ${each.membership}`}>{standingOf(room, each)}</span>
            </button>
          </li>
        ))}
      </ul>
      {members.length === 0 && <p class="footnote">{t("Nobody here has that name.")}</p>}
      {member && <MemberCard room={room} member={member} onClose={() => (chosen.value = "")} />}
    </>
  );
}

/** How many rows have scrolled off the top of the screen. */
function useRowsAbove(list: { current: HTMLElement | null }): number {
  const rows = useSignal(0);
  useLayoutEffect(() => {
    const measure = () =>
      (rows.value = Math.floor(-list.current!.getBoundingClientRect().top / ROW_PX));
    const scroller = list.current!.closest(".scroll")!;
    scroller.addEventListener("scroll", measure, { passive: true });
    return () => scroller.removeEventListener("scroll", measure);
  }, []);
  return rows.value;
}

/** The banned come straight after the moderators: at the end of 3,000 nobody would find them. */
function inOrder({ state, session }: Room): Member[] {
  const showsBanned = state.may(session.user, "ban");
  const rankOf = ({ user, membership }: Member) =>
    membership === "join" ? state.levelOf(user) : membership === "leave" ? -1 : 0.5;
  return [...state.members.value.values()]
    .filter(({ user }) => !isVenueItself(user))
    .filter(({ membership }) => membership !== "ban" || showsBanned)
    .sort((a, b) => rankOf(b) - rankOf(a) || byName(a.name, b.name));
}

export function matching(members: Member[], term: string): Member[] {
  const wanted = plain(term.trim());
  if (!wanted) return members;
  return members.filter(({ user, name }) => plain(`${name} ${badgeOf(user)}`).includes(wanted));
}
