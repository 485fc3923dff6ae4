import { useSignal } from "@preact/signals";
import { dotted, sentences, t } from "../../common/i18n";
import { roomPath, Unconfirmed } from "../model/requests";
import { isAnnouncements, type Room } from "../model/Room";
import { CLOSED_TO_VISITORS, hasHadPoster } from "../poster/closure";
import { audienceOf } from "../rooms/audience";
import { DoorSign, linkTo } from "../rooms/DoorSign";
import { RoomAvatar } from "../rooms/RoomAvatar";
import { WhoCanRead } from "../sealing/WhoCanRead";
import { Bar } from "../ui/Pane";
import { hrefOf, replaceRoute } from "../ui/route";
import { FormDialog, mustShow } from "../ui/FormDialog";
import { Icon, type IconName } from "../ui/Icon";
import { Invite } from "./Invite";
import { MemberList } from "./MemberList";

interface DialogProps {
  room: Room;
  onClose(): void;
}

/** What a room is about, who is in it, and what the user may change. */
export function RoomDetails({ room }: { room: Room }) {
  const { state, session } = room;
  const open = useSignal<typeof Leave | undefined>(undefined);
  const Open = open.value;
  const isMuted = session.muted.value.includes(room.id);
  const offer = (dialog: typeof Leave, icon: IconName, label: string) => (
    <button type="button" onClick={() => (open.value = dialog)}>
      <Icon name={icon} /> {label}
    </button>
  );
  return (
    <section class="pane" aria-label={t("About this room")}>
      <Bar up={hrefOf("room", room.id)}>
        <h1>{t("About this room")}</h1>
      </Bar>
      <div class="scroll">
        <div class="column">
          <div class="portrait">
            <RoomAvatar room={room} size="large" />
            <h2 dir="auto">{state.name.value}</h2>
            {state.topic.value && <p dir="auto">{state.topic.value}</p>}
            {state.isOrphaned.value && !state.partner.value && (
              <p class="quiet">
                {t(
                  "Whoever made this room was banned from the venue, and the name that they gave it went too. An organiser can rename a room that anyone may join.",
                )}
              </p>
            )}
            <p class="quiet">
              {dotted(
                audienceOf(room),
                !isAnnouncements(room) &&
                  (state.joinRule.value === "public" ? t("Anyone may join") : t("By invitation")),
                room.readers.isSealed.value ? t("End-to-end encrypted") : t("Not encrypted"),
                room.official.value && t("Made by the organisers"),
              )}
            </p>
          </div>
          <div class="offers">
            {takesInvitations(room) && offer(Invite, "invite", t("Invite"))}
            {state.may(session.user, "state_default") &&
              !room.reporter.value &&
              offer(Edit, "edit", t("Edit room"))}
            {linkTo(room) && offer(DoorSign, "code", t("QR code"))}
            {room.readers.isSealed.value && offer(WhoCanRead, "lock", t("Devices"))}
            <button type="button" onClick={() => session.setMuted(room.id, !isMuted)}>
              <Icon name={isMuted ? "bell" : "muted"} /> {isMuted ? t("Unmute") : t("Mute")}
            </button>
            {offer(Leave, "leave", t("Leave"))}
          </div>
          <MemberList room={room} />
        </div>
      </div>
      {Open && <Open room={room} onClose={() => (open.value = undefined)} />}
    </section>
  );
}

/** A direct conversation is for two, and a report for its writer and the staff. */
function takesInvitations({ state, session, reporter }: Room): boolean {
  const partner = state.partner.value;
  const hasPartner = ["join", "invite"].includes(
    state.members.value.get(partner ?? "")?.membership ?? "",
  );
  return (
    state.may(session.user, "invite") &&
    !state.isFollowed.value &&
    !hasPartner &&
    (partner !== undefined || !state.setting("direct")) &&
    reporter.value !== session.user
  );
}

function Edit({ room, onClose }: DialogProps) {
  // As they were when it opened: a field that was left alone must not undo another's change.
  const before = useSignal({
    name: room.state.name.peek(),
    topic: room.state.topic.peek() ?? "",
    slow_mode: room.state.setting("slow_mode") ?? "",
    archived: room.state.setting("archived") ?? "",
    [CLOSED_TO_VISITORS]: room.state.setting(CLOSED_TO_VISITORS) ?? "",
  }).value;
  const save = async (fields: Record<string, string>) => {
    mustShow(fields.name, t("The name needs something that can be seen."));
    const changes = Object.entries(before)
      .map(([key, old]) => ({ key, old, value: fields[key]?.trim() ?? old }))
      .filter(({ old, value }) => value !== old);
    for (const [index, { key, value }] of changes.entries()) {
      const [slot, content] =
        key === "name" || key === "topic"
          ? [[`m.room.${key}`], { [key]: value }]
          : [["chat.harbor.setting", key], { value }];
      await room.session
        .request("PUT", roomPath(room.id, "state", ...slot), content)
        .catch((failure) => {
          throw failure instanceof Unconfirmed
            ? new Unconfirmed(index < changes.length - 1)
            : failure;
        });
    }
  };
  return (
    <FormDialog title={t("Edit room")} verb={t("Save")} onSubmit={save} onClose={onClose}>
      <label class="field">
        {t("Name")}
        <input name="name" dir="auto" defaultValue={before.name} maxLength={80} required />
      </label>
      <label class="field">
        {t("Topic")}
        <textarea name="topic" dir="auto" defaultValue={before.topic} maxLength={500} rows={3} />
      </label>
      <label class="field">
        {t("Slow mode, for all but moderators")}
        <select name="slow_mode">
          {[...new Set(["", "10", "30", "120", before.slow_mode])].map((seconds) => (
            <option value={seconds} selected={seconds === before.slow_mode}>
              {seconds
                ? t("One message every {seconds, number} s", { seconds: Number(seconds) })
                : t("Off")}
            </option>
          ))}
        </select>
      </label>
      {!isAnnouncements(room) && (
        <label class="field">
          {t("Status")}
          <select name="archived">
            <option value="">{t("Open", {}, "status of a room")}</option>
            <option value="true" selected={before.archived === "true"}>
              {t("Archived: nobody can post")}
            </option>
          </select>
        </label>
      )}
      {!isAnnouncements(room) && hasHadPoster(room.session) && (
        <label class="field">
          {t("Guests from the poster")}
          <select name={CLOSED_TO_VISITORS}>
            <option value="">{t("Can post")}</option>
            <option value="true" selected={before[CLOSED_TO_VISITORS] === "true"}>
              {t("Can only read")}
            </option>
          </select>
        </label>
      )}
    </FormDialog>
  );
}

function Leave({ room, onClose }: DialogProps) {
  const leave = async () => {
    await room.session.request("POST", roomPath(room.id, "leave"), {});
    replaceRoute(hrefOf());
  };
  return (
    <FormDialog
      title={t("Leave {room}?", { room: room.state.name.value })}
      verb={t("Leave")}
      danger
      onSubmit={leave}
      onClose={onClose}
    >
      <p>
        {sentences(
          room.state.joinRule.value === "public"
            ? t("Your messages stay. You can come back at any time.")
            : t("Your messages stay. You can come back only if invited."),
          isAnnouncements(room) && t("Urgent announcements will still reach you, but no others."),
        )}
      </p>
    </FormDialog>
  );
}
