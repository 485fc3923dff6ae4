import { numeral, t } from "../../common/i18n";
import { Gist } from "../conversation/Text";
import { waitingTalkIn } from "../model/restorable";
import type { Room } from "../model/Room";
import type { Session } from "../model/Session";
import { ProgrammeLink } from "../programme/ProgrammeLink";
import { ReportsLink } from "../reports/ReportsLink";
import { Lock } from "../sealing/Privacy";
import { shortened } from "../text/scripts";
import { Blank, IconLink } from "../ui/Pane";
import { hrefOf, openRoomId } from "../ui/route";
import { Icon } from "../ui/Icon";
import { briefTime } from "../ui/words";
import { unreadInWords, unsentIn } from "./counts";
import { listedRooms, venueSetting } from "./order";
import { RoomAvatar } from "./RoomAvatar";

const PREVIEW_MAX = 120;

export function RoomList({ session }: { session: Session }) {
  const { present, past } = listedRooms(session);
  return (
    <nav class="pane room-list" aria-label={t("Rooms")}>
      <div class="bar">
        <h1 dir="auto">{venueSetting(session, "event") ?? "Harbor"}</h1>
        <IconLink icon="search" label={t("Search")} href={hrefOf("search")} />
        <IconLink icon="person" label={t("Settings")} href={hrefOf("settings")} />
      </div>
      <div class="scroll">
        <ProgrammeLink session={session} />
        <ReportsLink session={session} />
        <Rows rooms={present} />
        {session.ready.value && present.length === 0 && (
          <Blank icon="compass" title={t("No rooms yet")}>
            <p>{t("Join a room to follow what is said there.")}</p>
          </Blank>
        )}
        <a class="row browse" href={hrefOf("browse")}>
          <span class="avatar square">
            <Icon name="plus" />
          </span>
          {t("Browse rooms")}
        </a>
        <a class="row browse" href={hrefOf("people")}>
          <span class="avatar">
            <Icon name="chat" />
          </span>
          {t("Write to someone")}
        </a>
        {past.length > 0 && (
          <details class="past" open={past.some((room) => room.id === openRoomId())}>
            <summary>{t("Past rooms ({count, number})", { count: past.length })}</summary>
            <Rows rooms={past} />
          </details>
        )}
      </div>
    </nav>
  );
}

function Rows({ rooms }: { rooms: Room[] }) {
  return (
    <ul class="rows">
      {rooms.map((room) => (
        <Row key={room.id} room={room} />
      ))}
    </ul>
  );
}

function Row({ room }: { room: Room }) {
  const joined = room.membership.value === "join";
  const latest = joined ? room.latest.value : undefined;
  const isMuted = room.session.muted.value.includes(room.id);
  const unread = joined && !isMuted ? room.reading.unread.value : 0;
  const mentions = joined ? room.reading.mentions.value : 0;
  const unsent = unsentIn(room);
  return (
    <li>
      <a
        class={unread > 0 ? "row has-unread" : "row"}
        href={hrefOf("room", room.id)}
        aria-current={openRoomId() === room.id ? "page" : undefined}
      >
        <RoomAvatar room={room} />
        <span class="lines">
          <span class="line">
            <Lock room={room} />
            <bdi class="name">{room.state.name.value}</bdi>
            {latest && <time>{briefTime(latest.time)}</time>}
          </span>
          <span class="line">
            <span class="preview parts">{previewOf(room)}</span>
            {isMuted && (
              <span class="quiet" role="img" aria-label={t("Muted")}>
                <Icon name="muted" size={16} />
              </span>
            )}
            {unsent > 0 && (
              <span
                class="count unsent"
                role="img"
                aria-label={t("{count, number} not passed on yet", { count: unsent })}
              >
                <Icon name="phone" size={13} />
                {numeral(unsent)}
              </span>
            )}
            {mentions > 0 && (
              <span
                class="count"
                role="img"
                aria-label={t("{count, plural, one {# mention} other {# mentions}}", {
                  count: mentions,
                })}
              >
                @
              </span>
            )}
            {unread > 0 && (
              <span
                class="count"
                role="img"
                aria-label={t("{count} unread", { count: unreadInWords(unread) })}
              >
                {unreadInWords(unread)}
              </span>
            )}
            {room.membership.value === "invite" && <span class="count">{t("New")}</span>}
            {waitingTalkIn(room) && <span class="count">!</span>}
          </span>
        </span>
      </a>
    </li>
  );
}

function previewOf(room: Room) {
  const standing = {
    invite: t("You are invited"),
    leave: room.removal.value ? t("You were removed") : t("You are no longer a member"),
    ban: t("You are banned"),
    join: waitingTalkIn(room),
  }[room.membership.value];
  const latest = room.latest.value;
  if (standing || !latest)
    return <bdi>{standing || room.state.topic.value || t("No messages yet")}</bdi>;
  const who = latest.sender === room.session.user ? t("You") : room.state.nameOf(latest.sender);
  return (
    <>
      <span>
        <bdi>{who}</bdi>:{" "}
      </span>
      <bdi>
        <Gist room={room} text={shortened(latest.text, PREVIEW_MAX)} mentioned={latest.mentioned} />
      </bdi>
    </>
  );
}
