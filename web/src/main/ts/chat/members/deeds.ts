import { sentences, series, t } from "../../common/i18n";
import { MEMBER, roomPath, SEEN } from "../model/requests";
import type { Room } from "../model/Room";
import type { Member } from "../model/Roll";
import { CREATOR, MODERATOR, ORGANISER, type Levels } from "../model/RoomState";
import type { Session } from "../model/Session";
import type { IconName } from "../ui/Icon";

const ADMIN = 100;

/** Something that the user may do to a member. */
export interface Deed {
  label: string;
  icon: IconName;
  question: string;
  consequence: string;
  verb: string;
  danger?: boolean;
  /** The choice not to wait for a node that lacks events of theirs that the user has seen. */
  anyway?: string;
  /** @param anyway even at a node that lacks events of theirs that the user has seen */
  perform(anyway?: boolean): Promise<unknown>;
}

export function titleOf(level: number): string | undefined {
  if (level >= CREATOR) return level === ORGANISER ? t("Organiser") : t("Creator");
  return level >= ADMIN ? t("Admin") : level >= MODERATOR ? t("Moderator") : undefined;
}

const unseenActs = () =>
  t(
    "Any use of their powers that this device has not received yet is withdrawn everywhere, even if others have seen it.",
  );
export const consequenceOfBan = () =>
  t(
    "They cannot come back until unbanned. Their earlier messages stay if this device or a server has them. Any others may be withdrawn everywhere.",
  );
const talkFolded = () =>
  t(
    "Their earlier messages stay. Any that neither this device nor a server has yet are shown folded, as unconfirmed.",
  );

const foldAnyway = () =>
  t("Do not wait, even if that folds messages or undoes other acts of theirs that I have seen");

/** What anyone may do about anyone else, for themselves alone. */
export function blockingOf({ blocked }: Session, user: string, name: string): Deed {
  return blocked.has(user)
    ? {
        label: t("Unblock"),
        icon: "check",
        question: t("Unblock {name}?", { name }),
        verb: t("Unblock"),
        consequence: t("You will see their messages and invitations again, the earlier ones too."),
        perform: async () => blocked.unblock(user),
      }
    : {
        label: t("Block"),
        icon: "ban",
        question: t("Block {name}?", { name }),
        verb: t("Block"),
        danger: true,
        consequence: t(
          "You will not see their messages, topics or invitations, in any room. They are not told, and can still read what you write. You can undo this in Settings.",
        ),
        perform: async () => blocked.block(user),
      };
}

/** Only what the level rule of docs/protocol.md would accept. */
export function deedsUpon(room: Room, member: Member): Deed[] {
  const { state, session } = room;
  if (room.membership.value !== "join" || room.reporter.value) return [];
  if (state.levelOf(session.user) <= state.levelOf(member.user)) return [];
  return [...changesOfLevel(room, member), ...removals(room, member)];
}

/** What a node lacks of someone is withdrawn with their rights, so it is told what to keep. */
const keeping = (room: Room, user: string, anyway = false) => ({
  [SEEN]: anyway ? [] : room.seenOf(user),
});

function removals(room: Room, { user, name, membership }: Member): Deed[] {
  const { id, state, session } = room;
  const [mayKick, mayBan] = [state.may(session.user, "kick"), state.may(session.user, "ban")];
  const ask = (deed: string) => (anyway?: boolean) =>
    session.request("POST", roomPath(id, deed), { user_id: user, ...keeping(room, user, anyway) });
  const unban: Deed = {
    label: t("Unban"),
    icon: "check",
    question: t("Unban {name}?", { name }),
    consequence:
      state.joinRule.value === "public"
        ? t("They may join again. What they wrote while banned stays withdrawn.")
        : t("They may be invited again. What they wrote while banned stays withdrawn."),
    verb: t("Unban"),
    perform: () => session.request("POST", roomPath(id, "unban"), { user_id: user }),
  };
  const kick: Deed = {
    label: t("Kick"),
    icon: "leave",
    question: t("Kick {name}?", { name }),
    consequence:
      state.joinRule.value === "public"
        ? t("They can come back, and their messages stay.")
        : sentences(t("They can come back if invited."), talkFolded()),
    anyway: foldAnyway(),
    verb: t("Kick"),
    danger: true,
    perform: ask("kick"),
  };
  const ban: Deed = {
    label: t("Ban"),
    icon: "ban",
    question: t("Ban {name}?", { name }),
    consequence: consequenceOfBan(),
    anyway: t("Do not wait, even if that withdraws messages of theirs that I have seen"),
    verb: t("Ban"),
    danger: true,
    perform: ask("ban"),
  };
  if (membership === "ban") return mayBan && mayKick ? [unban] : [];
  return [...(mayKick && membership !== "leave" ? [kick] : []), ...(mayBan ? [ban] : [])];
}

function changesOfLevel(room: Room, { user, name, membership }: Member): Deed[] {
  const levels = room.state.levels.value;
  const [own, theirs] = [room.state.levelOf(room.session.user), room.state.levelOf(user)];
  if (!levels || own < (levels.events["m.room.power_levels"] ?? Infinity)) return [];
  const promotion = (level: number): Deed => ({
    label: level === ADMIN ? t("Make admin") : t("Make moderator"),
    icon: "shield",
    question:
      level === ADMIN
        ? t("Make {name} an admin?", { name })
        : t("Make {name} a moderator?", { name }),
    consequence: sentences(
      powersAt(level, levels),
      level === own && t("They will be your equal, so you cannot undo this."),
    ),
    verb: t("Promote"),
    perform: () => setLevel(room, user, level),
  });
  const demotion: Deed = {
    label: t("Demote to member"),
    icon: "person",
    question: t("Demote {name}?", { name }),
    consequence: sentences(
      unseenActs(),
      levels.events_default > levels.users_default && talkFolded(),
    ),
    anyway: foldAnyway(),
    verb: t("Demote"),
    danger: true,
    perform: (anyway) => setLevel(room, user, undefined, keeping(room, user, anyway)),
  };
  const mayRaiseTo = (level: number) => membership === "join" && theirs < level && level <= own;
  return [
    ...(mayRaiseTo(MODERATOR) ? [promotion(MODERATOR)] : []),
    ...(mayRaiseTo(ADMIN) ? [promotion(ADMIN)] : []),
    ...(theirs > levels.users_default && theirs < CREATOR ? [demotion] : []),
  ];
}

function powersAt(level: number, levels: Levels): string {
  const powers: [number | undefined, string][] = [
    [levels.events_default, t("post", {}, "They will be able to…")],
    [levels.redact, t("delete others' messages", {}, "They will be able to…")],
    [levels.kick, t("kick", {}, "They will be able to…")],
    [levels.ban, t("ban", {}, "They will be able to…")],
    [levels.state_default, t("change the topic", {}, "They will be able to…")],
    [levels.events["m.room.power_levels"], t("promote others", {}, "They will be able to…")],
  ];
  const held = powers.filter(([needed = Infinity]) => level >= needed).map(([, power]) => power);
  return held.length > 0
    ? t("They will be able to {powers}.", { powers: series(held) })
    : t("They will be able to do no more than now.");
}

/** The levels are put whole, so they are read just before: a stale copy would undo another's change. */
export async function setLevel(
  { id, session }: Pick<Room, "id" | "session">,
  user: string,
  level: number | undefined,
  more = {},
) {
  const path = roomPath(id, "state", "m.room.power_levels");
  const levels = await session.request<Levels>("GET", path);
  await session.request("PUT", path, {
    ...levels,
    ...more,
    [MEMBER]: user,
    users: { ...levels.users, [user]: level },
  });
}
