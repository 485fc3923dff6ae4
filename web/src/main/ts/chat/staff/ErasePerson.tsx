import { useSignal } from "@preact/signals";
import { HARBOR } from "../../common/api";
import { badgeOf } from "../model/Roll";
import type { Session } from "../model/Session";
import { FormDialog } from "../ui/FormDialog";

interface Props {
  session: Session;
  user: string;
  name: string;
  onClose(): void;
}

/** It is the host that names their other badges, so the organiser is asked about each. */
export function ErasePerson({ session, user, name, onClose }: Props) {
  const next = useSignal(user);
  const user_id = next.value;
  const erase = async () => {
    const answer = await session.request<{ remaining: string[] }>("POST", `${HARBOR}/erase`, {
      user_id,
    });
    next.value = answer.remaining[0] ?? user_id;
  };
  return (
    <AskToErase
      key={user_id}
      badge={badgeOf(user_id)}
      name={user_id === user ? name : `their other badge ${badgeOf(user_id)}`}
      erase={erase}
      onClose={() => next.value !== user_id || onClose()}
    />
  );
}

type Question = Pick<Props, "name" | "onClose"> & { badge: string; erase(): Promise<unknown> };

/** Asks twice: first with what it means, and then for the badge's number. */
export function AskToErase({ badge, name, erase, onClose }: Question) {
  const hasAgreed = useSignal(false);
  if (!hasAgreed.value) {
    return (
      <FormDialog
        key="first"
        title={`Erase ${name}?`}
        verb="Continue"
        danger
        onSubmit={() => void (hasAgreed.value = true)}
        onClose={() => hasAgreed.value || onClose()}
      >
        <p>
          Their name and all their messages and reactions are hidden at once, and leave every device
          a day later. Their badge stops working.
        </p>
        <p>Their rooms stay, and so do other people’s replies, reports, backups and exports.</p>
      </FormDialog>
    );
  }
  return (
    <FormDialog
      key="second"
      title={`Erase ${name} for good?`}
      verb="Erase"
      danger
      onSubmit={erase}
      onClose={onClose}
    >
      <p>
        <b>You cannot undo this.</b>
      </p>
      <label class="field">
        Type their badge number, {badge}
        <input pattern={`[uU]?${badge.slice(1)}`} autocomplete="off" required />
      </label>
    </FormDialog>
  );
}
