import { signal } from "@preact/signals";
import type { Named } from "../text/names";
import type { Message } from "./messages";
import type { Deed } from "./Outbox";
import type { Shelf } from "./Shelf";
import { showsNothing } from "../text/scripts";

const TEXT_BYTES_MAX = 8_000;

/** How many letters must go from the end of a text. The limit is in bytes, and a letter has 1 to 4. */
export function lettersTooMany(text: string): number {
  const { read } = new TextEncoder().encodeInto(text, new Uint8Array(TEXT_BYTES_MAX));
  return [...text.slice(read)].length;
}

interface Writing {
  text: string;
  replyTo?: string;
  /** Those whose names in the text were chosen from the list. */
  picked?: Named[];
  /** The message that `text` is to replace. */
  editing?: string;
  /** What was being written when the edit began. */
  aside?: Writing;
  /** Whether the text began as an edit of a message that is gone. */
  isRescued?: boolean;
}

/** What has become of a message, as far as it is loaded. */
export interface Fate {
  gone?: "by user" | "by others";
  /** As it reads, unless an edit is on its way. */
  text?: string;
}

const RESCUED_MAX = 20;

const BLANK: Writing = { text: "" };

/** What is in a room's composer. Tabs share it, so what one sends is not left to send in another. */
export class Draft {
  readonly now = signal(BLANK);
  /** What has been submitted and is not stored yet. It is still at the start of the text. */
  private storing: { text: string }[] = [];

  constructor(
    private readonly shelf: Shelf,
    private readonly send: (deed: Deed) => Promise<boolean>,
    private readonly fateOf: (id: string) => Fate = () => ({}),
  ) {
    this.reload();
  }

  reload() {
    if (this.storing.length > 0) return;
    const stored = this.shelf.get<Writing>("draft") ?? BLANK;
    if (JSON.stringify(stored) !== JSON.stringify(this.now.peek())) this.now.value = stored;
  }

  /** @param anew whether the text has replaced the last, rather than been made from it */
  type(text: string, anew = false) {
    if (anew) this.storing = [];
    const picked = this.now.value.picked?.filter(({ name }) => text.includes(`@${name}`));
    const { isRescued, ...now } = this.now.value;
    this.become({
      ...now,
      text,
      ...(picked && { picked }),
      ...(text && isRescued && { isRescued }),
    });
  }

  /** The text now has this person's name. */
  pick({ user, name }: Named, text: string) {
    const others = this.now.value.picked?.filter((each) => each.user !== user) ?? [];
    this.become({ ...this.now.value, text, picked: [...others, { user, name }] });
  }

  reply(to: string) {
    this.become({ ...this.outsideEdit(), replyTo: to });
  }

  edit({ id, text }: Pick<Message, "id" | "text">) {
    const aside = this.now.value.aside ?? { ...this.now.value, text: this.unsubmitted() };
    this.storing = [];
    this.become({ text, editing: id, aside });
  }

  /** Takes back something that was refused, without losing what has been typed since. */
  restore(deed: Deed) {
    if (deed.kind === "edit") this.edit({ id: deed.target, text: deed.text });
    if (deed.kind !== "post") return;
    const since = this.outsideEdit().text;
    const { text, replyTo, picked } = deed;
    this.become({ text: since ? `${text}\n${since}` : text, replyTo, ...(picked && { picked }) });
  }

  /** Gives back the text of an edit on its way, once, if others have taken its message away. */
  rescue(entry: string, { target, text }: { target: string; text: string }) {
    const rescued = this.shelf.get<string[]>("rescued") ?? [];
    if (this.fateOf(target).gone !== "by others" || rescued.includes(entry)) return;
    this.shelf.put("rescued", [...rescued, entry].slice(-RESCUED_MAX));
    this.keepAsNew(text);
  }

  /** Gives up the edit or the reply. */
  cancel() {
    const { text, picked, aside } = this.now.value;
    this.become(aside ?? { text, ...(picked && { picked }) });
  }

  /** Hands it to the outbox. The text stays until it is stored, and typing may go on meanwhile. */
  async submit(): Promise<"sent" | "empty" | "gone" | "too long" | "not stored"> {
    const writing = this.now.value;
    const { replyTo, picked, editing, aside } = writing;
    const part = { text: this.unsubmitted() };
    // The first line keeps its indent, as pasted code needs.
    const text = part.text.trimEnd().replace(/^\s*\n/, "");
    if (showsNothing(text)) return "empty";
    // i18n-ignore
    if (lettersTooMany(text) > 0) return "too long";
    const fate = editing ? this.fateOf(editing) : {};
    if (fate.gone) {
      this.cancel();
      this.keepAsNew(text);
      return "gone";
    }
    if (fate.text === text) {
      this.cancel();
      return "empty";
    }
    const deed: Deed = editing
      ? { kind: "edit", text, target: editing }
      : { kind: "post", text, replyTo, ...(picked && { picked }) };
    this.storing.push(part);
    this.become({ text: writing.text });
    if (aside) this.shelf.put("draft", aside);

    const stored = await this.send(deed);
    const now = this.now.value;
    const isShown = this.storing[0] === part && now.text.startsWith(part.text);
    this.storing = this.storing.filter((each) => stored && each !== part);
    if (!stored) {
      if (now.text.includes(text)) this.become({ ...writing, text: now.text });
      else this.restore(deed);
      // i18n-ignore
      return "not stored";
    }
    const rest = isShown ? now.text.slice(part.text.length) : now.text;
    if (aside) this.become({ ...aside, text: rest + aside.text });
    else if (isShown) this.become(rest || now.replyTo ? { ...now, text: rest } : BLANK);
    return "sent";
  }

  private keepAsNew(text: string) {
    const { aside, ...now } = this.now.value;
    const since = aside ?? now;
    const kept = { ...since, text: since.text ? `${since.text}\n${text}` : text, isRescued: true };
    this.become(aside ? { ...now, aside: kept } : kept);
  }

  private unsubmitted(): string {
    const [{ text }, submitted] = [this.now.value, this.storing.map((each) => each.text).join("")];
    if (text.startsWith(submitted)) return text.slice(submitted.length);
    this.storing = [];
    return text;
  }

  private outsideEdit(): Writing {
    return this.now.value.aside ?? this.now.value;
  }

  private become(writing: Writing) {
    this.now.value = writing;
    if (writing === BLANK) this.shelf.remove("draft");
    // What is submitted is on the outbox's shelf, so it must not come back here after a reload.
    else this.shelf.put("draft", { ...writing, text: this.unsubmitted() });
  }
}
