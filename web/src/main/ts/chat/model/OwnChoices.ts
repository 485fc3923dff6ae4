import { computed, signal } from "@preact/signals";
import { type Choices, chosenIn, type Entry, laterIn, mergedChoices, writeOf } from "./choices";
import { takeEarlierChoices } from "./earlierState";
import type { Shelf } from "./Shelf";

/** The user's choices are kept in this browser, so that each holds at once and on any host. */
export class OwnChoices {
  readonly all = signal<Choices>({});
  private readonly mutedIds = computed(() => chosenIn(this.all.value, "mute ").join(" "));
  private readonly blockedIds = computed(() => chosenIn(this.all.value, "block ").join(" "));
  private readonly blockedSet = computed(() => new Set(idsIn(this.blockedIds.value)));

  /** The rooms of which the user is told nothing, but for urgent announcements. */
  readonly muted = computed(() => idsIn(this.mutedIds.value));
  readonly interest = computed(() => this.all.value.notify?.[1] as string | undefined);
  readonly blocked = {
    has: (user: string) => this.blockedSet.value.has(user),
    all: () => [...this.blockedSet.value],
    block: (user: string) => this.choose(`block ${user}`, true),
    unblock: (user: string) => this.choose(`block ${user}`, false),
  };

  constructor(
    private readonly shelf: Shelf,
    private readonly onChoice: () => void,
  ) {
    this.reload();
    takeEarlierChoices(shelf, (earlier) => this.take(earlier));
  }

  setMuted(room: string, isMuted: boolean) {
    this.choose(`mute ${room}`, isMuted);
  }

  /** Whether that talk of the programme is in her agenda. */
  isStarred(talk: string): boolean {
    return this.all.value[`star ${talk}`]?.[1] === true;
  }

  setStarred(talk: string, isStarred: boolean) {
    this.choose(`star ${talk}`, isStarred);
  }

  setInterest(interest: string) {
    this.choose("notify", interest);
  }

  /** Another tab may have chosen. */
  reload() {
    const kept = this.shelf.get<Choices>("choices") ?? {};
    if (laterIn(kept, this.all.peek()).length > 0)
      this.all.value = mergedChoices(this.all.peek(), kept);
  }

  /** Returns false if the browser could not store them. */
  take(more: Choices): boolean {
    this.reload();
    if (laterIn(more, this.all.peek()).length === 0) return true;
    this.all.value = mergedChoices(this.all.peek(), more);
    return this.shelf.put("choices", this.all.peek());
  }

  private choose(key: string, value: Entry[1]) {
    this.take(writeOf(this.all.peek(), key, value, Date.now()));
    this.onChoice();
  }
}

/** A list is passed on as text, so that what reads it runs again only if it has changed. */
const idsIn = (text: string): readonly string[] => (text ? text.split(" ") : []);
