import { useSignal } from "@preact/signals";
import { Refusal } from "../../common/api";
import { BEHIND } from "../model/requests";
import type { Room } from "../model/Room";
import { badgeOf, type Member } from "../model/Roll";
import { Avatar } from "../ui/Avatar";
import { Dialog } from "../ui/Dialog";
import { FormDialog } from "../ui/FormDialog";
import { Icon } from "../ui/Icon";
import { blockingOf, deedsUpon, titleOf, type Deed } from "./deeds";
import { StaffMark } from "./StaffMark";
import { mayBanFromVenue, VenueBan } from "./VenueBan";

export function standingOf(room: Room, { user, membership }: Member): string | undefined {
  return {
    join: titleOf(room.state.levelOf(user)),
    invite: "Invited",
    ban: "Banned",
    leave: "Left",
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
  const isBehind = useSignal(false);
  if (banning.value) return <VenueBan room={room} user={member.user} onClose={onClose} />;
  if (chosen.value) {
    const { question, verb, danger, consequence, perform } = chosen.value;
    const submit = async ({ anyway }: Record<string, string>) => {
      try {
        await perform(anyway !== undefined);
      } catch (failure) {
        if (failure instanceof Refusal && failure.errcode === BEHIND) isBehind.value = true;
        throw failure;
      }
    };
    return (
      <FormDialog title={question} verb={verb} danger={danger} onSubmit={submit} onClose={onClose}>
        <p>{consequence}</p>
        {isBehind.value && (
          <label class="choice">
            <input type="checkbox" name="anyway" />
            Do not wait, even if that withdraws messages of theirs that I have seen
          </label>
        )}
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
        Badge {badgeOf(member.user)} · {standingOf(room, member) ?? "Member"}
        {member.staff && <StaffMark />}
      </p>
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
          <Icon name="shield" /> Ban from the venue
        </button>
      )}
    </Dialog>
  );
}
