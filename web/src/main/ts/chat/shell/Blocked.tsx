import type { Session } from "../model/Session";
import { Icon } from "../ui/Icon";

/** The people whom the user has blocked, and the way to undo that. */
export function Blocked({ session: { blocked } }: { session: Session }) {
  const people = blocked.all();
  if (people.length === 0) return null;
  return (
    <fieldset class="card">
      <legend>Blocked</legend>
      {people.map(([user, name]) => (
        <button key={user} type="button" class="action" onClick={() => blocked.unblock(user)}>
          <Icon name="check" />
          <span>
            Unblock <bdi>{name}</bdi>
          </span>
        </button>
      ))}
    </fieldset>
  );
}
