import { computed, signal } from "@preact/signals";
import { HARBOR } from "../../common/api";
import { t } from "../../common/i18n";
import { REPORT_ROOM } from "../reports/report";
import { mayAnswerPoll } from "../stage/polls";
import { isNotFound, type Keeper } from "./Absences";
import { asWithdrawn, type RoomEvent, type StateEvent, verdictOf } from "./events";
import type { Message } from "./messages";
import type { Request } from "./requests";
import { badgeOf } from "./Roll";
import type { Shelf } from "./Shelf";

/** Banned from the venue, or erased. */
export type Removal = "banned" | "erased";

/** By the id of each act. */
export type Removals = Record<string, { why: Removal; users: string[] }>;

const nameAfter = (removal: Removal) =>
  removal === "banned" ? t("Banned person") : t("Erased person");
const blocked = (user: string) => t("Blocked person ({badge})", { badge: badgeOf(user) });
/** The node's own verdict on their talk. */
const REVOKED = "revoked";

/**
 * The one place that decides whose words and names the page shows. Whatever reads it in a component
 * or a `computed` follows it at once, even in a room of which no sync tells any more.
 *
 * |         | Talk    | Name                    | Invitations, topics, a direct conversation's name |
 * | ------- | ------- | ----------------------- | ---------------------------------------- |
 * | Blocked | Nothing | As before, in lists     | Hidden                                   |
 * | Banned  | Markers | Never                   | Hidden, as is any room's name            |
 * | Erased  | Markers | Never                   | Shown                                    |
 *
 * A block hides nothing in a report from the staff (`isToStaff`).
 */
export class Screening implements Keeper {
  /** A host that lacks an act takes nothing back, so this has those of all hosts and all visits. */
  private readonly removals = signal<Removals>({});
  private atHost: Removals = {};
  /** What each person was last called while not blocked. */
  private readonly lastNames = new Map<string, string>();
  private readonly removed = computed(() => {
    const removed = new Map<string, Removal>();
    for (const { why, users } of Object.values(this.removals.value))
      for (const user of users) if (removed.get(user) !== "erased") removed.set(user, why);
    return removed;
  });

  constructor(
    private readonly isBlocked: (user: string) => boolean,
    private readonly request: Request,
    private readonly shelf: Shelf,
  ) {
    this.reload();
  }

  removalOf(user: string): Removal | undefined {
    return this.removed.value.get(user);
  }

  hidesWordsOf(user: string): boolean {
    return this.isBlocked(user) || this.removalOf(user) !== undefined;
  }

  hidesInvitationsOf(user: string): boolean {
    return this.isBlocked(user) || this.removalOf(user) === "banned";
  }

  /**
   * For a list of people, where the user looks someone up to unblock, report or ban them. Someone
   * who is blocked keeps the name that this browser showed before.
   *
   * @param isPrinted whether the given name is known to be the badge's, which nobody can change
   */
  listedName(user: string, given: string, isPrinted = false): string {
    const removal = this.removalOf(user);
    if (removal) return nameAfter(removal);
    if (this.isBlocked(user)) return this.nameAtBlock(user) ?? (isPrinted ? given : blocked(user));
    if (given !== badgeOf(user)) this.lastNames.set(user, given);
    return given;
  }

  private nameAtBlock(user: string): string | undefined {
    const [last, kept] = [this.lastNames.get(user), this.names.get<string>(user)];
    if (last && last !== kept) this.names.put(user, last);
    return last ?? kept;
  }

  /** A room of many keeps the name that it had before someone who is blocked gave it another. */
  roomName(room: string, event: StateEvent, isDirect: boolean): string | undefined {
    const [given, kept] = [event.content.name as string | undefined, this.names.get<string>(room)];
    if (given === REPORT_ROOM) return given;
    if (this.removalOf(event.sender) === "banned") return undefined;
    if (this.isBlocked(event.sender)) return isDirect ? undefined : kept;
    if (given !== kept) this.names.put(room, given);
    return given;
  }

  private get names(): Shelf {
    return this.shelf.within("names");
  }

  /** For anywhere else. A name is words too, and its bearer can change it at will. */
  name(user: string, given: string): string {
    return this.isBlocked(user) && !this.removalOf(user)
      ? blocked(user)
      : this.listedName(user, given);
  }

  /** An event of a timeline, or undefined if it is to leave no trace. Deletions and bans all count. */
  event(event: RoomEvent, isToStaff = false): RoomEvent | undefined {
    if (isToStaff && !this.removalOf(event.sender)) return event;
    if (event.redacts || !this.hidesWordsOf(event.sender)) return event;
    if (event.state_key !== undefined) return this.showsSetting(event) ? event : undefined;
    // Or a poll would have another result for whoever has blocked a voter, or its chair.
    const isBallot =
      mayAnswerPoll(event.content["m.relates_to"]?.key) && event.type === "m.reaction";
    if (this.isBlocked(event.sender)) return isBallot ? event : undefined;
    return verdictOf(event) ? event : asWithdrawn(event, REVOKED);
  }

  /** A message that was read by itself, as for a quote or a search. */
  message(message: Message, isToStaff = false): Message {
    const { id, order, sender, time, withdrawn = REVOKED } = message;
    if (!this.hidesWordsOf(sender) || (isToStaff && !this.removalOf(sender))) return message;
    const traits = this.isBlocked(sender) ? { isBlocked: true } : { withdrawn };
    return { id, order, sender, time, text: "", ...traits };
  }

  showsSetting({ type, sender }: StateEvent): boolean {
    return (type !== "m.room.topic" && type !== "m.room.name") || !this.hidesInvitationsOf(sender);
  }

  /** A stream lists them before its first sync unless there are none, and then at each change. */
  noteHosts(removals: Removals) {
    this.atHost = removals;
    if (Object.keys(removals).some((act) => !this.removals.peek()[act]))
      this.keep({ ...this.removals.peek(), ...removals });
  }

  get absentIds(): string[] {
    return Object.keys(this.removals.peek()).filter((act) => !this.atHost[act]);
  }

  /** What a stolen organiser's badge did can be undone. */
  async explain(act: string) {
    const { stands } = await this.request<{ stands: boolean }>(
      "GET",
      `${HARBOR}/removals/${act}`,
    ).catch((failure) => (isNotFound(failure) ? { stands: true } : Promise.reject(failure)));
    if (stands || this.atHost[act]) return;
    this.keep(
      Object.fromEntries(Object.entries(this.removals.peek()).filter(([id]) => id !== act)),
    );
  }

  reload() {
    const kept = { ...this.shelf.get<Removals>("removals"), ...this.atHost };
    if (Object.keys(kept).join() !== Object.keys(this.removals.peek()).join())
      this.removals.value = kept;
  }

  private keep(removals: Removals) {
    this.removals.value = removals;
    this.shelf.put("removals", removals);
    for (const user of this.names.names())
      if (this.removed.peek().has(user)) this.names.remove(user);
  }
}
