import { computed, signal } from "@preact/signals";
import { series, t } from "../../common/i18n";
import { REPORT_ROOM } from "../reports/report";
import { isBlank } from "../text/scripts";
import type { Keeper } from "./Absences";
import { orderOf, type RoomEvent, SEALED, type StateEvent } from "./events";
import { isVenueItself, type Roll } from "./Roll";
import type { Screening } from "./Screening";

/** Of a larger room's newcomers, the stream tells only how many there are. */
const CROWD_MEMBERS = 250;

const NAMED_MAX = 3;

export type Right = "events_default" | "state_default" | "invite" | "redact" | "kick" | "ban";

export const MODERATOR = 50;
/** As the node shows them: above every level that can be given. */
export const CREATOR = 1_000_001;
export const ORGANISER = 1_000_002;

export type Levels = Record<Right | "users_default", number> & {
  users: Record<string, number>;
  events: Record<string, number>;
  /** Up to where in the room's order those who are moderators no more were. */
  "chat.harbor.moderated_until"?: Record<string, string>;
};

/** The names that Harbor gives rooms by itself are shown in the user's language. */
export function roomName(given = ""): string {
  if (given === REPORT_ROOM) return t("Report to the staff", {}, "name of a room");
  if (given === "Announcements") return t("Announcements");
  return isBlank(given) ? t("Unnamed room") : given;
}

const slotOf = (event: StateEvent) => `${event.type} ${event.state_key}`;
const inSlot = (event: StateEvent) => [slotOf(event), event] as const;

/** The other settings say what the host will allow, so only its own are of use. */
const isOnlyRead = ({ type, state_key }: StateEvent) =>
  type === "m.room.name" || type === "m.room.topic" || state_key!.startsWith("pin.");

/** A room's present state. Whatever reads it in a component or a `computed` follows it. */
export class RoomState implements Keeper {
  private readonly atHost = signal(new Map<string, StateEvent>());
  /** What the page has shown, where that is later than the host's. */
  private readonly absent = signal<readonly RoomEvent[]>([]);
  private readonly settings = computed(
    () => new Map([...this.atHost.value, ...this.absent.value.map(inSlot)]),
  );
  private readonly toldCount = signal<number | undefined>(undefined);

  readonly name = computed(() => {
    const partner = this.partner.value;
    if (partner)
      return this.joinedCount.value > 2
        ? t("{name} and others", { name: this.nameOf(partner) })
        : this.nameOf(partner);
    const hasLostName = this.isOrphaned.value || this.text("m.room.name", "", "name");
    return roomName(this.givenName.value ?? (hasLostName ? this.someNames() : ""));
  });
  /** The other person, if it is a direct conversation that nobody has given a name. */
  readonly partner = computed(() => (this.givenName.value ? undefined : this.directWith.value));
  private readonly directWith = computed(() => {
    const [creator, invitees] = [this.creator.value, this.setting("direct")];
    if (creator === this.user) return /^@u\d+:harbor$/.test(invitees ?? "") ? invitees : undefined;
    const isInvited =
      this.members.value.has(this.user) && this.roll.eventsOf([this.user])[0]!.content.is_direct;
    if (isInvited || invitees === this.user) return creator;
    // The ban took the setting that said so.
    const isPair = this.joinRule.value === "invite" && this.joinedCount.value <= 2;
    return this.isOrphaned.value && isPair && this.others().length === 0 ? creator : undefined;
  });
  readonly givenName = computed(() => {
    const event = this.settings.value.get("m.room.name ");
    const isDirect = this.directWith.value !== undefined;
    return event && this.screening.roomName(this.roll.room, event, isDirect);
  });
  readonly topic = computed(() => {
    const event = this.settings.value.get("m.room.topic ");
    const isShown = event && this.screening.showsSetting(event);
    return isShown ? this.text("m.room.topic", "", "topic") : undefined;
  });
  private readonly creator = computed(() => this.text("m.room.create", "", "creator"));
  /** Whether its creator is banned from the venue, which takes the name and settings that they gave. */
  readonly isOrphaned = computed(
    () => this.screening.removalOf(this.creator.value ?? "") === "banned",
  );
  readonly archived = computed(() => this.setting("archived") === "true");
  readonly slowModeSeconds = computed(() => Number(this.setting("slow_mode")) || 0);
  readonly joinRule = computed(() => this.text("m.room.join_rules", "", "join_rule"));
  readonly levels = computed(() => this.content("m.room.power_levels", "") as Levels | undefined);
  readonly members = computed(() => this.roll.members.value);
  readonly joinedCount = computed(
    () =>
      this.toldCount.value ??
      [...this.members.value.values()].filter((each) => each.membership === "join").length,
  );

  /** Whether the user only follows the room, as most do the announcements. */
  readonly isFollowed = computed(() => this.members.value.get(this.user)?.follows === true);

  /** The members who are people. */
  readonly peopleCount = computed(
    () => this.joinedCount.value - Number(isVenueItself(this.creator.value)),
  );

  constructor(
    readonly roll: Roll,
    private readonly user: string,
    private readonly screening: Screening,
    private readonly hostHolds: (id: string) => Promise<boolean>,
  ) {}

  get absentIds(): string[] {
    return this.absent.value.map((event) => event.event_id);
  }

  async explain(id: string) {
    if (await this.hostHolds(id)) this.keepAbsent((event) => event.event_id !== id);
  }

  /** Takes what was shown at another host, just before the whole state of this one. */
  remember(shown = this.eventsFor([])) {
    this.absent.value = (shown as RoomEvent[]).filter((each) => each.unsigned && isOnlyRead(each));
  }

  /** By the present host's word. `Readers` remembers it. */
  get saysSealed(): boolean {
    return this.content("m.room.create", "")?.[SEALED] === true;
  }

  apply(events: StateEvent[], whole: boolean, joinedCount?: number) {
    if (!whole && (joinedCount ?? 0) > Math.max(CROWD_MEMBERS, this.toldCount.peek() ?? 0))
      this.roll.noteNewcomers();
    if (whole || joinedCount !== undefined) this.toldCount.value = joinedCount;
    const members = events.filter((event) => event.type === "m.room.member");
    const others = events.filter((e) => e.state_key !== undefined && e.type !== "m.room.member");
    this.roll.apply(members, whole);
    if (!whole && others.length === 0) return;
    this.atHost.value = new Map([...(whole ? [] : this.atHost.value), ...others.map(inSlot)]);
    this.keepAbsent((event) => {
      const told = this.atHost.value.get(slotOf(event)) as RoomEvent | undefined;
      return !told?.unsigned || orderOf(told) < orderOf(event);
    });
  }

  /** The settings, and the memberships of these users. */
  eventsFor(users: string[]): StateEvent[] {
    return [...this.settings.value.values(), ...this.roll.eventsOf(users)];
  }

  /** The events that decide what the user may do here. */
  idsThatEntitle(user: string): string[] {
    // i18n-ignore
    const slots = ["m.room.power_levels ", "chat.harbor.setting archived"];
    const events = [
      ...slots.map((slot) => this.settings.peek().get(slot)),
      ...this.roll.eventsOf([user]),
    ];
    return events.flatMap((event) => (event as RoomEvent | undefined)?.event_id ?? []);
  }

  setting(key: string): string | undefined {
    return this.text("chat.harbor.setting", key, "value");
  }

  /** The events that hold the settings whose keys begin so. */
  settingsUnder(prefix: string): StateEvent[] {
    return [...this.settings.value.values()].filter(
      ({ type, state_key }) => type === "chat.harbor.setting" && state_key!.startsWith(prefix),
    );
  }

  levelsEvent(): StateEvent | undefined {
    return this.settings.value.get("m.room.power_levels ");
  }

  nameOf(user: string): string {
    return this.screening.name(user, this.roll.nameOf(user));
  }

  /** An organiser has every right in a public room, even one whose levels list her as less. */
  levelOf(user: string): number {
    const level = this.levels.value?.users[user] ?? this.levels.value?.users_default ?? 0;
    const isOfficial = this.joinRule.value === "public" && this.roll.isStaff(user);
    return isOfficial && level !== CREATOR ? ORGANISER : level;
  }

  may(user: string, right: Right): boolean {
    return this.levelOf(user) >= (this.levels.value?.[right] ?? Infinity);
  }

  /** The known members besides the user and the creator. */
  private others(): string[] {
    return [...this.members.value.values()]
      .filter(({ membership }) => membership === "join" || membership === "invite")
      .map(({ user }) => user)
      .filter((user) => user !== this.user && user !== this.creator.value);
  }

  /** As Matrix calls a room without a name. The node always tells of the lowest numbers. */
  private someNames(): string {
    const others = this.others().sort((a, b) => a.length - b.length || (a < b ? -1 : 1));
    const names = others.slice(0, NAMED_MAX).map((user) => this.nameOf(user));
    if (others.length > NAMED_MAX) names.push("…");
    return names.length > 0 ? t("Room with {names}", { names: series(names) }) : "";
  }

  private keepAbsent(stays: (event: RoomEvent) => boolean) {
    if (!this.absent.value.every(stays)) this.absent.value = this.absent.value.filter(stays);
  }

  private content(type: string, key: string) {
    return this.settings.value.get(`${type} ${key}`)?.content;
  }

  private text(type: string, key: string, field: string) {
    return this.content(type, key)?.[field] as string | undefined;
  }
}
