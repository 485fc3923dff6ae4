import { signal } from "@preact/signals";
import { useEffect } from "preact/hooks";
import { t } from "../../common/i18n";
import { usersLanguages } from "../../common/language";
import { clockOf, dayOf } from "../conversation/words";
import { UrgentForm, UrgentReach } from "../later/later";
import { mayPin, setPin } from "../model/pins";
import { isAnnouncements, type Room } from "../model/Room";
import type { Session } from "../model/Session";
import { UrgentAnnouncement } from "../model/UrgentAnnouncement";
import { type Announcement, editionOf } from "../model/UrgentNews";
import { versionFor } from "../text/multilingual";
import { ActionButton } from "../ui/ActionButton";
import { Icon, IconButton } from "../ui/Icon";
import { notifyUrgently } from "./notifications";
import type { Writing } from "./UrgentForm";

/** The form is not drawn by what opened it, since a banner may end while it is being corrected. */
const writing = signal<Writing | undefined>(undefined);
const stopWriting = () => void (writing.value = undefined);

/** The urgent announcements, above every screen, until the user dismisses or the staff end each. */
export function UrgentBanners({ session }: { session: Session }) {
  // Or whoever signs in next would find the form open.
  useEffect(() => stopWriting, []);
  return (
    <aside class="urgent" aria-label={t("Urgent announcements")}>
      {session.ready.value && <Banners session={session} />}
      {writing.value && <UrgentForm session={session} {...writing.value} onClose={stopWriting} />}
    </aside>
  );
}

export function Banners({ session }: { session: Session }) {
  return (
    <>
      {session.urgent.shown.value.map((each) => (
        // A new wording is a new alert, to a screen reader too.
        <Banner key={each.event_id + each.body} session={session} announcement={each} />
      ))}
    </>
  );
}

interface BannerProps {
  session: Session;
  announcement: Announcement;
}

function Banner({ session, announcement }: BannerProps) {
  const { event_id: id, body, origin_server_ts: time, sender_name } = announcement;
  const text = versionFor(usersLanguages(), body);
  const isCorrected = announcement.edit || (announcement.wordings?.[0] ?? id) !== id;
  const room = session.room(announcement.room_id);
  useEffect(() => notifyUrgently({ id, text }), []);
  return (
    <div class="urgent-banner" role="alert">
      <Icon name="warning" />
      <div class="lines" tabIndex={0}>
        <p class="urgent-source">
          {isCorrected ? t("Urgent, corrected") : t("Urgent")} · <bdi>{sender_name}</bdi> ·{" "}
          {t("{day}, {time}", { day: dayOf(time), time: clockOf(time) })}
        </p>
        <p dir="auto">{text}</p>
        {text !== body && (
          <details>
            <summary>{t("All languages")}</summary>
            <p dir="auto">{body}</p>
          </details>
        )}
        {room && <UrgentActions room={room} id={id} />}
      </div>
      <IconButton
        icon="close"
        label={t("Dismiss this announcement")}
        onClick={() => session.urgent.dismiss(id)}
      />
    </div>
  );
}

const mayAnnounce = (room: Room) =>
  room.state.roll.isStaff(room.session.user) &&
  isAnnouncements(room) &&
  mayPin(room) &&
  room.mayPost.value;

/** What the staff can do about one that is running, whoever sent it. */
export function UrgentActions({ room, id }: { room: Room; id: string }) {
  const corrected = room.session.urgent.find(id);
  const first = corrected?.wordings?.[0] ?? id;
  const correct = () =>
    (writing.value = { announcement: new UrgentAnnouncement(room, first), corrected });
  if (!mayPin(room) || !room.state.roll.isStaff(room.session.user)) return null;
  return (
    <div class="urgent-actions">
      <ActionButton class="pill" act={() => setPin(room, id)}>
        {t("End for everyone")}
      </ActionButton>
      {mayAnnounce(room) && (
        <button type="button" class="pill" onClick={correct}>
          {t("Correct", {}, "verb")}
        </button>
      )}
      {corrected && (
        <UrgentReach key={editionOf(corrected)} session={room.session} announcement={corrected} />
      )}
    </div>
  );
}

/** For the staff, in the bar of the announcements. */
export function UrgentButton({ room }: { room: Room }) {
  if (!mayAnnounce(room)) return null;
  return (
    <IconButton
      icon="warning"
      label={t("Send an urgent announcement")}
      onClick={() => (writing.value = { announcement: new UrgentAnnouncement(room) })}
    />
  );
}
