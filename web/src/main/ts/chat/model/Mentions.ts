import { computed } from "@preact/signals";
import { NameIndex, type Named, namesBegunIn } from "../text/names";
import { mentionsIn } from "../text/pieces";
import type { Message } from "./messages";
import { pause } from "./requests";
import type { Roll } from "./Roll";

/** An event holds no more. Beyond it a message lists none, and so is read by its text. */
const LISTED_MAX = 32;
/** A message is not held up for longer by a list of members that does not come. */
const ROLL_PATIENCE_MILLIS = 3_000;

export type Wording = Pick<Message, "text" | "mentioned" | "edit">;

const AT = /[@＠]/;
const hasAt = (text: string) => AT.test(text);

/**
 * Whom a room's messages mention. The writer's app turns names into ids, which no later name can
 * change. Only what lists no ids is read by its text: an edit, or a message of a plainer client.
 */
export class Mentions {
  private readonly own = computed(() => new NameIndex([this.named(this.user)]));
  private readonly everyone = computed(
    () => new NameIndex([...this.roll.members.value.values()].filter(isPresent)),
  );

  constructor(
    private readonly user: string,
    private readonly roll: Roll,
  ) {}

  /** The ids that a message is to list. None if some may be missing, so that its text is read. */
  async listFor(text: string, picked: Named[] = []): Promise<string[]> {
    if (!hasAt(text)) return [];
    await Promise.race([this.roll.loadAll(), pause(ROLL_PATIENCE_MILLIS)]);
    const present = [...this.roll.members.value.values()].filter(isPresent);
    const typed = mentionsIn(text, new NameIndex([...present, ...picked]));
    const chosen = mentionsIn(text, new NameIndex(picked)).flat();
    // Whoever was picked is meant, even if a namesake or a longer name fits the same place.
    for (const { user, name } of picked.filter(({ user }) => chosen.includes(user))) {
      const rivals = (users: string[]) =>
        users.every((each) => !chosen.includes(each) && this.roll.nameOf(each).startsWith(name));
      const own = typed.findIndex((users) => users.includes(user));
      const place = own >= 0 ? own : typed.findIndex(rivals);
      typed[place >= 0 ? place : typed.length] = [user];
    }
    const users = [...new Set(typed.flat())];
    const mayLackSome = !this.roll.isWhole && typed.length < namesBegunIn(text);
    return users.length > LISTED_MAX || mayLackSome ? [] : users;
  }

  includeUser(wording: Wording): boolean {
    const { text, mentioned, edit } = wording;
    if (mentioned?.includes(this.user) && (!edit || this.mayStillMeanUser(text))) return true;
    if ((mentioned && !edit) || !hasAt(text)) return false;
    return mentionsIn(text, this.namesIn(wording)).flat().includes(this.user);
  }

  /** An `@` that names nobody may be of her earlier name, and other clients write a name with none. */
  private mayStillMeanUser(text: string): boolean {
    const before = text.split(this.roll.nameOf(this.user)).slice(0, -1);
    return (
      before.some((part) => !hasAt(part.slice(-1))) ||
      text.split(AT).length - 1 > mentionsIn(text, this.everyone.value).length
    );
  }

  /** The names to look for in a message. All members' are many, and needed only to rule the user out. */
  namesIn({ text, mentioned, edit }: Wording): NameIndex {
    const listed = new NameIndex((mentioned ?? []).map((user) => this.named(user)));
    if ((mentioned && !edit) || !hasAt(text)) return listed;
    return this.own.value.mentionsIn(text).length > 0 ? this.everyone.value : listed;
  }

  private named(user: string): Named {
    return { user, name: this.roll.nameOf(user) };
  }
}

const isPresent = ({ membership }: { membership: string }) =>
  membership === "join" || membership === "invite";
