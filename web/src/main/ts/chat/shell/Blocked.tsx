import { rich, t } from "../../common/i18n";
import type { Session } from "../model/Session";
import { Icon } from "../ui/Icon";
import { useName } from "../people/useName";

/** The people whom the user has blocked, and the way to undo that. */
export function Blocked({ session }: { session: Session }) {
  const { blocked } = session;
  const people = blocked.all();
  if (people.length === 0) return null;
  return (
    <fieldset class="card">
      <legend>{t("Blocked", {}, "heading of a list of people")}</legend>
      {people.map((user) => (
        <button key={user} type="button" class="action" onClick={() => blocked.unblock(user)}>
          <Icon name="check" />
          <span>{rich("Unblock {name}", { name: <Name session={session} user={user} /> })}</span>
        </button>
      ))}
    </fieldset>
  );
}

/** The list keeps no names, since those may be erased. With no host it is the badge's number. */
function Name({ session, user }: { session: Session; user: string }) {
  return <bdi>{useName(session, user)}</bdi>;
}
