import { computed, signal } from "@preact/signals";
import { HARBOR } from "../../common/api";
import { t } from "../../common/i18n";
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
/** The node's own verdict on their talk. */
const REVOKED = "revoked";

/**
 * The one place that decides whose words and names the page shows. Whatever reads it in a component
 * or a `computed` follows it at once, even in a room of which no sync tells any more.
 *
 * |         | Talk    | Name                    | Invitations, topics, a direct conversation's name |
 * | ------- | ------- | ----------------------- | ---------------------------------------- |
 * | Blocked | Nothing | Only in lists of people | Hidden                                   |
 * | Banned  | Markers | Never                   | Hidden, as is any room's name            |
 * | Erased  | Markers | Never                   | Shown                                    |
 */
export class Screening implements Keeper {
  /** A host that lacks an act takes nothing back, so this has those of all hosts and all visits. */
  private readonly removals = signal<Removals>({});
  private atHost: Removals = {};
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

  /** For a list of people, where the user looks someone up to unblock, report or ban them. */
  listedName(user: string, given: string): string {
    const removal = this.removalOf(user);
    return removal ? nameAfter(removal) : given;
  }

  /** For anywhere else. A name is words too, and its bearer can change it at will. */
  name(user: string, given: string): string {
    return this.isBlocked(user) && !this.removalOf(user)
      ? t("Blocked person ({badge})", { badge: badgeOf(user) })
      : this.listedName(user, given);
  }

  /** An event of a timeline, or undefined if it is to leave no trace. Deletions and bans all count. */
  event(event: RoomEvent): RoomEvent | undefined {
    if (event.redacts || !this.hidesWordsOf(event.sender)) return event;
    if (event.state_key !== undefined) return this.showsSetting(event) ? event : undefined;
    // Or a poll would have another result for whoever has blocked a voter, or its chair.
    const isBallot =
      mayAnswerPoll(event.content["m.relates_to"]?.key) && event.type === "m.reaction";
    if (this.isBlocked(event.sender)) return isBallot ? event : undefined;
    return verdictOf(event) ? event : asWithdrawn(event, REVOKED);
  }

  /** A message that was read by itself, as for a quote or a search. */
  message(message: Message): Message {
    const { id, order, sender, time, withdrawn = REVOKED } = message;
    if (!this.hidesWordsOf(sender)) return message;
    const traits = this.isBlocked(sender) ? { isBlocked: true } : { withdrawn };
    return { id, order, sender, time, text: "", ...traits };
  }

  /** A room of many keeps a name that someone who is blocked gave it, since it is found by that. */
  showsSetting({ type, sender }: StateEvent, isDirect = false): boolean {
    if (type !== "m.room.topic" && type !== "m.room.name") return true;
    if (this.removalOf(sender) === "banned") return false;
    return !this.isBlocked(sender) || (type === "m.room.name" && !isDirect);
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
  }
}
