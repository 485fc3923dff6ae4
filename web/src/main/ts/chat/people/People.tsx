import { useSignal } from "@preact/signals";
import { t } from "../../common/i18n";
import { GuestMark } from "../members/GuestMark";
import { StaffMark } from "../members/StaffMark";
import { badgeOf } from "../model/Roll";
import type { Session } from "../model/Session";
import { ActionButton } from "../ui/ActionButton";
import { Avatar } from "../ui/Avatar";
import { reasonOf } from "../ui/FormDialog";
import { Bar, Blank } from "../ui/Pane";
import { SearchBox } from "../ui/SearchBox";
import { openDirect } from "./direct";
import { usePeople } from "./usePeople";

/** Finds anyone in the venue. A tap opens the private conversation with them. */
export function People({ session }: { session: Session }) {
  const term = useSignal("");
  const found = usePeople(session, term.value);
  const awaited = found?.awaited;
  return (
    <section class="pane" aria-label={t("Find people")}>
      <Bar>
        <SearchBox label={t("Name or badge number")} term={term} focused />
      </Bar>
      <div class="scroll">
        <div class="column">
          <ul class="rows" aria-label={t("People")}>
            {found?.people.map(({ user, name, staff, visitor, isAwaited }) => (
              <li key={user}>
                <ActionButton class="row" act={() => openDirect(session, user)}>
                  <Avatar id={user} name={name} size="small" />
                  <bdi class="name">{name}</bdi>
                  {staff && <StaffMark />}
                  {visitor && <GuestMark />}
                  <span class="tag">{isAwaited ? t("Not signed in yet") : badgeOf(user)}</span>
                </ActionButton>
              </li>
            ))}
            {awaited && (
              <li>
                <ActionButton class="row" act={() => openDirect(session, awaited)}>
                  <Avatar id={awaited} name={badgeOf(awaited)} size="small" />
                  <span class="name">{t("Badge {badge}", { badge: badgeOf(awaited) })}</span>
                  <span class="tag">{t("Not signed in yet")}</span>
                </ActionButton>
              </li>
            )}
          </ul>
          {term.value.trim() ? (
            <p class="footnote" role="status">
              {remarkOn(found)}
            </p>
          ) : (
            <Blank icon="lock" title={t("Write to someone privately")}>
              <p>{t("Direct messages are end-to-end encrypted, and need no internet.")}</p>
            </Blank>
          )}
        </div>
      </div>
    </section>
  );
}

function remarkOn(found: ReturnType<typeof usePeople>): string {
  if (!found || found.searching) return t("Searching…");
  if (found.failure) return reasonOf(found.failure);
  if (found.awaited)
    return t(
      "You can write now, and they read it once they have signed in. Check the number first: whoever has that badge gets it.",
    );
  if (found.limited) return t("There are more. Type more of the name.");
  if (found.incomplete)
    return t("No gateway is in reach, so only those whom phones nearby know of are found.");
  return found.people.length > 0
    ? ""
    : t(
        "Nobody of that name is known to have signed in. The number on their badge finds them all the same.",
      );
}
