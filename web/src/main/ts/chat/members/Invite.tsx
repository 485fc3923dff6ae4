import { useSignal, useSignalEffect } from "@preact/signals";
import { t } from "../../common/i18n";
import { roomPath } from "../model/requests";
import type { Room } from "../model/Room";
import { badgeOf, isVenueItself } from "../model/Roll";
import { holderOf, userNumbered } from "../people/badges";
import { type Person, usePeople } from "../people/usePeople";
import { ActionButton } from "../ui/ActionButton";
import { Avatar } from "../ui/Avatar";
import { Dialog } from "../ui/Dialog";
import { Mistake, onceCaughtUp, reasonOf } from "../ui/FormDialog";
import { SearchBox } from "../ui/SearchBox";
import { matching } from "./MemberList";
import { StaffMark } from "./StaffMark";

const SHOWN_MAX = 6;

export function Invite({ room, onClose }: { room: Room; onClose(): void }) {
  const term = useSignal("");
  // Said here, since a toast would lie behind the dialog.
  const problem = useSignal("");
  /** An unknown badge may be a mistyped number, so it takes a second tap. */
  const doubted = useSignal("");
  const invite = (user: string, isListed = false) =>
    onceCaughtUp(async () => {
      const [holder, badge] = [await holderOf(room.session, user), badgeOf(user)];
      if (holder === "server")
        throw new Mistake(
          t("Badge {badge} is one of the venue’s servers, and not a person.", { badge }),
        );
      if (holder === "unknown" && !isListed && doubted.value !== user) {
        doubted.value = user;
        throw new Mistake(
          t(
            "Nobody is known to have signed in with badge {badge} yet. Check the number. If it is right, invite them anyway.",
            { badge },
          ),
        );
      }
      await room.session.request("POST", roomPath(room.id, "invite"), { user_id: user });
    }).then(
      () => (problem.value = ""),
      (failure) => (problem.value = reasonOf(failure)),
    );
  useSignalEffect(() => {
    for (const each of room.session.rooms.value) {
      if (each.membership.value === "join") void each.state.roll.loadAll();
    }
  });
  const inVenue = usePeople(room.session, term.value)?.people ?? [];
  const found = candidates(room, term.value, inVenue);
  return (
    <Dialog title={t("Invite people")} onClose={onClose}>
      <SearchBox label={t("Name or badge number")} term={term} focused />
      {problem.value && (
        <p class="problem" role="alert">
          {problem.value}
        </p>
      )}
      {room.readers.isSealed.value && (
        <p class="quiet">{t("They can read what is written from their invitation on.")}</p>
      )}
      <ul class="rows candidates">
        {found.length === 0 && (
          <li class="footnote">{t("Nobody found. Try the number on their badge.")}</li>
        )}
        {found.map(({ user, name, staff, isAwaited }) => (
          <li key={user} class="row">
            <Avatar id={user} name={name} size="small" />
            <bdi class="name">{name}</bdi>
            {staff && <StaffMark />}
            {room.state.members.value.get(user)?.membership === "invite" ? (
              <span class="tag" role="status">
                {t("Invited")}
              </span>
            ) : (
              <ActionButton
                class="pill"
                label={
                  doubted.value === user
                    ? t("Invite anyway: {name}", { name })
                    : staff
                      ? t("Invite {name}, staff", { name })
                      : t("Invite {name}", { name })
                }
                act={() => invite(user, isAwaited)}
              >
                {doubted.value === user ? t("Invite anyway") : t("Invite")}
              </ActionButton>
            )}
          </li>
        ))}
      </ul>
    </Dialog>
  );
}

/** People from the user's other rooms come first. */
function candidates(room: Room, term: string, inVenue: Person[]): Person[] {
  const { rooms, screening } = room.session;
  const members = rooms.value.flatMap(({ state }) => [...state.members.value]);
  const known = new Map(members.filter(([user]) => !screening.removalOf(user)));
  const user = userNumbered(term);
  const found: Person[] = user
    ? [known.get(user) ?? { user, name: t("Badge {badge}", { badge: badgeOf(user) }) }]
    : [...matching([...known.values()], term), ...inVenue.filter(({ user }) => !known.has(user))];
  const isOut = ({ user }: Person) =>
    !["join", "ban"].includes(room.state.members.value.get(user)?.membership ?? "");
  return found.filter((each) => isOut(each) && !isVenueItself(each.user)).slice(0, SHOWN_MAX);
}
