import { useSignal } from "@preact/signals";
import { HARBOR } from "../../common/api";
import { t } from "../../common/i18n";
import { badgeOf } from "../model/Roll";
import type { Session } from "../model/Session";
import { FormDialog } from "../ui/FormDialog";

interface Props {
  session: Session;
  user: string;
  name: string;
  onClose(): void;
}

type Holder = { user_id: string; displayname: string | null };

/** A desk or the host may be wrong about their other badges, so the organiser is asked about each. */
export function ErasePerson({ session, user, name, onClose }: Props) {
  const next = useSignal<Holder>({ user_id: user, displayname: name });
  const { user_id, displayname } = next.value;
  const badge = badgeOf(user_id);
  const erase = async () => {
    const answer = await session.request<{ remaining: Holder[] }>("POST", `${HARBOR}/erase`, {
      user_id,
    });
    next.value = answer.remaining[0] ?? next.value;
  };
  return (
    <AskToErase
      key={badge}
      badge={badge}
      name={user_id === user ? name : (displayname ?? badge)}
      isInDoubt={user_id !== user}
      erase={erase}
      onClose={() => next.value.user_id !== user_id || onClose()}
    />
  );
}

type Question = Pick<Props, "name" | "onClose"> & {
  badge: string;
  /** Whether it is another badge, which may be of the person who was just erased. */
  isInDoubt?: boolean;
  erase(): Promise<unknown>;
};

/** Asks twice: first with what it means, and then for the badge's number. */
export function AskToErase({ badge, name, isInDoubt, erase, onClose }: Question) {
  const hasAgreed = useSignal(false);
  if (!hasAgreed.value) {
    return (
      <FormDialog
        key="first"
        title={
          isInDoubt
            ? t("Erase {name} (perhaps the same person) too?", { name })
            : t("Erase {name}?", { name })
        }
        verb={t("Continue")}
        danger
        onSubmit={() => void (hasAgreed.value = true)}
        onClose={() => hasAgreed.value || onClose()}
      >
        <p>
          {t(
            "Their name and all their messages and reactions are hidden at once, and leave every device a day later. Their badge stops working.",
          )}
        </p>
        <p>
          {t("Their rooms stay, and so do other people’s replies, reports, backups and exports.")}
        </p>
      </FormDialog>
    );
  }
  return (
    <FormDialog
      key="second"
      title={
        isInDoubt
          ? t("Erase {name} (perhaps the same person) too for good?", { name })
          : t("Erase {name} for good?", { name })
      }
      verb={t("Erase")}
      danger
      onSubmit={erase}
      onClose={onClose}
    >
      <p>
        <b>{t("You cannot undo this.")}</b>
      </p>
      <label class="field">
        {t("Type their badge number, {badge}", { badge })}
        <input pattern={`[uU]?${badge.slice(1)}`} autocomplete="off" required />
      </label>
    </FormDialog>
  );
}
