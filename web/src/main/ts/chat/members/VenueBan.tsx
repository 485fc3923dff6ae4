import { HARBOR } from "../../common/api";
import { t } from "../../common/i18n";
import { badgeOf } from "../model/Roll";
import { SEEN } from "../model/requests";
import type { Room } from "../model/Room";
import { capped } from "../model/SeenEvents";
import { FormDialog } from "../ui/FormDialog";
import { useAnyway } from "./useAnyway";

interface Props {
  room: Room;
  user: string;
  name?: string;
  onClose(): void;
}

/** It cannot be undone, so the organiser types the badge's number as well. */
export function VenueBan({ room, user, name = room.state.roll.nameOf(user), onClose }: Props) {
  const badge = badgeOf(user);
  const anyway = useAnyway(
    t(
      "Do not wait, even if that withdraws bans, invitations or deletions of theirs that I have seen",
    ),
  );
  const { session } = room;
  const ban = (atOnce: boolean) => {
    const seen = atOnce ? [] : session.rooms.value.flatMap((each) => each.seenOf(user, true));
    return session.request("POST", `${HARBOR}/ban`, { user_id: user, [SEEN]: capped(seen) });
  };
  return (
    <FormDialog
      title={t("Ban {name} from the venue?", { name })}
      verb={t("Ban from the venue")}
      danger
      onSubmit={anyway.submit(ban)}
      onClose={onClose}
    >
      <p>
        {t(
          "All their messages go, in every room. Rooms that they made leave the directory and lose their names, but what others said there stays. Their badge stops working.",
        )}{" "}
        <b>{t("You cannot undo this.")}</b>
      </p>
      <label class="field">
        {t("Type their badge number, {badge}", { badge })}
        <input pattern={`[uU]?${badge.slice(1)}`} autocomplete="off" required />
      </label>
      {anyway.choice}
    </FormDialog>
  );
}
