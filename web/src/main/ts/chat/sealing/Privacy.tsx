/** What the app says of who can read a room. */
import { useSignal } from "@preact/signals";
import { useEffect } from "preact/hooks";
import { allOf, sentences, t } from "../../common/i18n";
import { nodeOf } from "../conversation/DeliveryMark";
import { WhoCanRead } from "../later/later";
import { UNREADABLE } from "../model/events";
import type { Room } from "../model/Room";
import type { Removal } from "../model/Screening";
import { Icon, IconButton } from "../ui/Icon";
import type { Arrival } from "./Readers";

/** No sync tells of a new device. */
const ASK_EVERY_MILLIS = 5_000;
const NAMED_MAX = 3;

const whyUnread = (removal: Removal) =>
  removal === "banned"
    ? t("Nobody else reads this conversation: the other person was banned from the venue.")
    : t("Nobody else reads this conversation: the other person was erased.");

export const aboutEncryption = (isSealed: boolean) =>
  isSealed
    ? t(
        "Messages are end-to-end encrypted: only those in the room can read them. Its name, its topic and who is in it are not secret.",
      )
    : t("Not private: messages here are not encrypted, so anyone in range can read them.");

export function Lock({ room }: { room: Room }) {
  if (!room.readers.isSealed.value) return null;
  return (
    <span class="lock" role="img" aria-label={t("Encrypted")} title={t("End-to-end encrypted")}>
      <Icon name="lock" size={15} />
    </span>
  );
}

/** The lines above a timeline. A public room has none. */
export function PrivacyNotes({ room }: { room: Room }) {
  const { readers, state } = room;
  const isSealed = readers.isSealed.value;
  const isListing = useSignal(false);
  useEffect(() => {
    if (!isSealed) return undefined;
    void readers.refresh();
    const timer = setInterval(() => document.hidden || void readers.refresh(), ASK_EVERY_MILLIS);
    return () => clearInterval(timer);
  }, [isSealed]);
  if (room.membership.value !== "join") return null;
  if (!isSealed) {
    return state.joinRule.value !== "invite" ? null : (
      <p class="privacy-note warning">
        <Icon name="warning" size={16} />
        <span>{aboutEncryption(false)}</span>
      </p>
    );
  }
  const hosted = readers.devices.value.filter((each) => each.mayBeHosted).map(({ user }) => user);
  const partner = state.partner.value;
  const removal = room.partnersRemoval.value;
  const isAlone =
    state.joinedCount.value <= 1 &&
    readers.devices.value.every(({ user }) => user === room.session.user || readers.hasGone(user));
  return (
    <>
      <button type="button" class="privacy-note" onClick={() => (isListing.value = true)}>
        <Icon name="lock" size={16} />
        <span>
          {sentences(
            hosted.length > 0
              ? t(
                  "Encrypted, but a gateway may hold a key for {names}, as it does for other Matrix apps.",
                  { names: namesOf(room, hosted) },
                )
              : t("End-to-end encrypted."),
            hasGaps(room) && t("This device cannot read what was written before it was here."),
          )}{" "}
          <u>{t("Who can read")}</u>
        </span>
      </button>
      {removal && (
        <p class="privacy-note warning" role="status">
          <Icon name="warning" size={16} />
          <span>{whyUnread(removal)}</span>
        </p>
      )}
      {partner && readers.hasGone(partner) && isAlone && !removal && (
        <p class="privacy-note warning" role="status">
          <Icon name="warning" size={16} />
          <span>
            {t("{name} is not in this conversation. Nobody will read what you write here.", {
              name: namesOf(room, [partner]),
            })}
          </span>
        </p>
      )}
      {readers.awaited.value.length > 0 && (
        <p class="privacy-note warning" role="status">
          <Icon name="key" size={16} />
          <span>
            {t(
              "No device of {names} is known yet. Until one is, the key to what you write here is only {node, select, browser {in this browser} device {on this device} server {on this server} other {on this gateway}}.",
              {
                names: namesOf(room, readers.awaited.value),
                node: room.session.hosts ? "browser" : nodeOf(room.session),
              },
            )}
          </span>
        </p>
      )}
      {readers.news.value.length > 0 && (
        <div class="privacy-note warning" role="status">
          <Icon name="key" size={16} />
          <span>{newsIn(room, readers.news.value)}</span>
          <IconButton icon="close" label={t("Dismiss")} onClick={() => readers.dismissNews()} />
        </div>
      )}
      {isListing.value && <WhoCanRead room={room} onClose={() => (isListing.value = false)} />}
    </>
  );
}

const hasGaps = (room: Room) =>
  room.timeline.events.value.some((event) => event.content[UNREADABLE] === "no_key");

function namesOf(room: Room, users: string[]): string {
  const all = [...new Set(users)];
  const names = all
    .slice(0, NAMED_MAX)
    .map((user) =>
      user === room.session.user ? t("you", {}, "a key for…") : room.state.nameOf(user),
    );
  if (all.length > NAMED_MAX)
    names.push(
      t("{count, plural, one {# other} other {# others}}", { count: all.length - NAMED_MAX }),
    );
  return allOf(names);
}

function newsIn(room: Room, news: Arrival[]): string {
  const others = news.filter(({ user }) => user !== room.session.user);
  const [members, devices] = [true, false].map((isNew) => [
    ...new Set(others.filter((each) => each.isOfNewMember === isNew).map(({ user }) => user)),
  ]) as [string[], string[]];
  return sentences(
    others.length < news.length &&
      t("Your badge has a new device. If that was not you, tell the organiser."),
    devices.length > 0 &&
      t(
        "{names} {count, plural, =1 {has} other {each have}} a new device, which can read what is written from now on.",
        { names: namesOf(room, devices), count: devices.length },
      ),
    members.length > 0 &&
      t("{names} can now read what is written here.", { names: namesOf(room, members) }),
    ...new Set(
      others.map(
        ({ user, invitedByLeaver: leaver }) =>
          leaver &&
          t("{name} was invited by {inviter}, who has left this room.", {
            name: namesOf(room, [user]),
            inviter: namesOf(room, [leaver]),
          }),
      ),
    ),
  );
}
