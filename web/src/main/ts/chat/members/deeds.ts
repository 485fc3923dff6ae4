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
  if (level >= CREATOR) return level === ORGANISER ? "Organiser" : "Creator";
  return level >= ADMIN ? "Admin" : level >= MODERATOR ? "Moderator" : undefined;
}

const UNSEEN_ACTS =
  "Any use of their powers that this device has not received yet is withdrawn everywhere, even if others have seen it.";
export const BAN_CONSEQUENCE =
  "They cannot come back until unbanned. Their earlier messages stay if this device or a server has them. Any others may be withdrawn everywhere.";
const TALK_FOLDED =
  "Their earlier messages stay. Any that neither this device nor a server has yet are shown folded, as unconfirmed.";
const WITHDRAW_ANYWAY = "Do not wait, even if that withdraws messages of theirs that I have seen";
const FOLD_ANYWAY =
  "Do not wait, even if that folds messages or undoes other acts of theirs that I have seen";

/** What anyone may do about anyone else, for themselves alone. */
export function blockingOf({ blocked }: Session, user: string, name: string): Deed {
  return blocked.has(user)
    ? {
        label: "Unblock",
        icon: "check",
        question: `Unblock ${name}?`,
        verb: "Unblock",
        consequence: "You will see their messages and invitations again, the earlier ones too.",
        perform: async () => blocked.unblock(user),
      }
    : {
        label: "Block",
        icon: "ban",
        question: `Block ${name}?`,
        verb: "Block",
        danger: true,
        consequence:
          "You will not see their messages, topics or invitations, in any room. They are not told, and can still read what you write. You can undo this in Settings.",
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
    label: "Unban",
    icon: "check",
    question: `Unban ${name}?`,
    consequence: `They may ${state.joinRule.value === "public" ? "join" : "be invited"} again. What they wrote while banned stays withdrawn.`,
    verb: "Unban",
    perform: () => session.request("POST", roomPath(id, "unban"), { user_id: user }),
  };
  const kick: Deed = {
    label: "Kick",
    icon: "leave",
    question: `Kick ${name}?`,
    consequence:
      state.joinRule.value === "public"
        ? "They can come back, and their messages stay."
        : `They can come back if invited. ${TALK_FOLDED}`,
    anyway: FOLD_ANYWAY,
    verb: "Kick",
    danger: true,
    perform: ask("kick"),
  };
  const ban: Deed = {
    label: "Ban",
    icon: "ban",
    question: `Ban ${name}?`,
    consequence: BAN_CONSEQUENCE,
    anyway: WITHDRAW_ANYWAY,
    verb: "Ban",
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
  const promotion = (level: number, title: string): Deed => ({
    label: `Make ${title}`,
    icon: "shield",
    question: `Make ${name} ${level === ADMIN ? "an" : "a"} ${title}?`,
    consequence: `They will be able to ${powersAt(level, levels)}.${level === own ? " They will be your equal, so you cannot undo this." : ""}`,
    verb: "Promote",
    perform: () => setLevel(room, user, level),
  });
  const demotion: Deed = {
    label: "Demote to member",
    icon: "person",
    question: `Demote ${name}?`,
    consequence:
      levels.events_default > levels.users_default ? `${UNSEEN_ACTS} ${TALK_FOLDED}` : UNSEEN_ACTS,
    anyway: FOLD_ANYWAY,
    verb: "Demote",
    danger: true,
    perform: (anyway) => setLevel(room, user, undefined, keeping(room, user, anyway)),
  };
  const mayRaiseTo = (level: number) => membership === "join" && theirs < level && level <= own;
  return [
    ...(mayRaiseTo(MODERATOR) ? [promotion(MODERATOR, "moderator")] : []),
    ...(mayRaiseTo(ADMIN) ? [promotion(ADMIN, "admin")] : []),
    ...(theirs > levels.users_default && theirs < CREATOR ? [demotion] : []),
  ];
}

function powersAt(level: number, levels: Levels): string {
  const powers: [number | undefined, string][] = [
    [levels.events_default, "post"],
    [levels.redact, "delete others' messages"],
    [levels.kick, "kick"],
    [levels.ban, "ban"],
    [levels.state_default, "change the topic"],
    [levels.events["m.room.power_levels"], "promote others"],
  ];
  return (
    powers
      .filter(([needed = Infinity]) => level >= needed)
      .map(([, power]) => power)
      .join(", ") || "do no more than now"
  );
}

/** The levels are put whole, so they are read just before: a stale copy would undo another's change. */
async function setLevel({ id, session }: Room, user: string, level: number | undefined, more = {}) {
  const path = roomPath(id, "state", "m.room.power_levels");
  const levels = await session.request<Levels>("GET", path);
  await session.request("PUT", path, {
    ...levels,
    ...more,
    [MEMBER]: user,
    users: { ...levels.users, [user]: level },
  });
}
