import { useSignal } from "@preact/signals";
import { t } from "../../common/i18n";
import type { Room } from "../model/Room";
import { badgeOf, type Member, isVenueItself } from "../model/Roll";
import { openDirect } from "../people/direct";
import { ReportDialog } from "../reports/ReportDialog";
import { ErasePerson } from "../staff/ErasePerson";
import { ActionButton } from "../ui/ActionButton";
import { Avatar } from "../ui/Avatar";
import { Dialog } from "../ui/Dialog";
import { FormDialog } from "../ui/FormDialog";
import { Icon } from "../ui/Icon";
import { blockingOf, deedsUpon, titleOf, type Deed } from "./deeds";
import { GuestMark } from "./GuestMark";
import { StaffMark } from "./StaffMark";
import { useAnyway } from "./useAnyway";
import { mayBanFromVenue } from "./mayBanFromVenue";
import { VenueBan } from "./VenueBan";

export function standingOf(room: Room, { user, membership }: Member): string | undefined {
  return {
    join: titleOf(room.state.levelOf(user)),
    invite: t("Invited"),
    ban: t("Banned"),
    leave: t("Left"),
  }[membership];
}

interface Props {
  room: Room;
  member: Member;
  onClose(): void;
}

/** Who someone is, and what the user may do about them. */
export function MemberCard({ room, member, onClose }: Props) {
  const chosen = useSignal<Deed | undefined>(undefined);
  const banning = useSignal(false);
  const erasing = useSignal(false);
  const reporting = useSignal(false);
  const anyway = useAnyway(chosen.value?.anyway ?? "");
  if (banning.value) return <VenueBan room={room} user={member.user} onClose={onClose} />;
  if (erasing.value)
    return (
      <ErasePerson session={room.session} user={member.user} name={member.name} onClose={onClose} />
    );
  if (reporting.value) return <ReportDialog room={room} user={member.user} onClose={onClose} />;
  if (chosen.value) {
    const { question, verb, danger, consequence, perform } = chosen.value;
    return (
      <FormDialog
        title={question}
        verb={verb}
        danger={danger}
        onSubmit={anyway.submit(perform)}
        onClose={onClose}
      >
        <p>{consequence}</p>
        {anyway.choice}
      </FormDialog>
    );
  }
  const { session } = room;
  const blocking =
    member.user === session.user || member.staff
      ? []
      : [blockingOf(session, member.user, member.name)];
  return (
    <Dialog title={member.name} onClose={onClose}>
      <p class="member-standing quiet">
        <Avatar id={member.user} name={member.name} />
        {t("Badge {badge}", { badge: badgeOf(member.user) })} ·{" "}
        {standingOf(room, member) ?? t("Member")}
        {member.staff && <StaffMark />}
        {member.visitor && <GuestMark />}
      </p>
      {member.user !== session.user && !isVenueItself(member.user) && (
        <ActionButton class="action" act={() => openDirect(session, member.user).then(onClose)}>
          <Icon name="lock" /> {t("Write privately")}
        </ActionButton>
      )}
      {member.user !== session.user && !isVenueItself(member.user) && (
        <button type="button" class="action" onClick={() => (reporting.value = true)}>
          <Icon name="warning" /> {t("Report to the staff")}
        </button>
      )}
      {[...deedsUpon(room, member), ...blocking].map((deed) => (
        <button
          key={deed.label}
          type="button"
          class={deed.danger ? "action danger" : "action"}
          onClick={() => (chosen.value = deed)}
        >
          <Icon name={deed.icon} /> {deed.label}
        </button>
      ))}
      {mayBanFromVenue(room, member.user) && (
        <button type="button" class="action danger" onClick={() => (banning.value = true)}>
          <Icon name="shield" /> {t("Ban from the venue")}
        </button>
      )}
      {mayBanFromVenue(room, member.user) && (
        <button type="button" class="action danger" onClick={() => (erasing.value = true)}>
          <Icon name="trash" /> {t("Erase this person")}
        </button>
      )}
    </Dialog>
  );
}
