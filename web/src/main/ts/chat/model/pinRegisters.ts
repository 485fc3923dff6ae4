/**
 * A message and its corrections are one last-writer-wins register. The node has the same rule in
 * `PinRegister.java`, and both pass docs/urgent-vectors.json.
 */

/** A pin's setting. */
export interface Write {
  message: string;
  value: string;
}

export interface Register<W extends Write> {
  /** The ids of its messages. The first names the register. */
  wordings: string[];
  /** The one in force, or the last that was. */
  wording: string;
  isUrgent: boolean;
  /** What gave it this value. */
  write: W;
}

const isCorrection = (value = "") => value.startsWith("urgent $");

/** The other message that a write names, or else its own. */
const namedBy = ({ message, value }: Write) =>
  isCorrection(value) ? value.slice("urgent ".length) : value.startsWith("$") ? value : message;

/** The writes are in the room's order. */
export function fold<W extends Write>(writes: readonly W[]): Register<W>[] {
  const wordingsOf = linkedBy(writes);
  const registers = new Map<string[], Register<W>>();
  const lastOf = new Map<string, string>();
  for (const write of writes) {
    const wordings = wordingsOf.get(write.message)!;
    const unwritten = { wordings, wording: write.message, isUrgent: false, write };
    registers.set(wordings, after(registers.get(wordings) ?? unwritten, write, lastOf));
    lastOf.set(write.message, write.value);
  }
  return [...registers.values()];
}

function linkedBy(writes: readonly Write[]) {
  const wordingsOf = new Map<string, string[]>();
  for (const write of writes) {
    const own = wordingsOf.get(write.message) ?? [write.message];
    wordingsOf.set(write.message, own);
    const other = wordingsOf.get(namedBy(write)) ?? [namedBy(write)];
    if (own === other) continue;
    own.push(...other);
    for (const each of other) wordingsOf.set(each, own);
  }
  return wordingsOf;
}

function after<W extends Write>(before: Register<W>, write: W, lastOf: Map<string, string>) {
  const { message, value } = write;
  const [named, isOfWording] = [namedBy(write), message === before.wording];
  const written = (wording: string, isUrgent: boolean) => ({ ...before, wording, isUrgent, write });
  if (value === "urgent" || isCorrection(value)) return written(named, true);
  if (value.startsWith("$")) {
    // A moderator may write this, so it only passes on to what is urgent already.
    const passesOn = before.isUrgent && lastOf.get(named) === "urgent";
    return named !== before.wording && (passesOn || isOfWording)
      ? written(named, passesOn)
      : before;
  }
  // A replaced wording can be pinned and unpinned like any message, unless its key is in use.
  const last = lastOf.get(message);
  const isPlainPinning = [value, last].includes("pinned") && !isCorrection(last);
  return !isOfWording && isPlainPinning ? before : written(before.wording, false);
}
