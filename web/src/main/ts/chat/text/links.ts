import { UNSPACED } from "./scripts";

// Only the web's two schemes; and no invisible character, which could make one address look like
// another. Punctuation and symbols beyond ASCII are the sentence's, but for those that join names.
const CANDIDATE = /\bhttps?:\/\/(?:[!#-;=?-_a-~\p{L}\p{M}\p{N}]|[–·・](?=\p{L}))+/giu;
const SCHEME = /\bhttps?:\/\//i;
const OPENER_OF: Record<string, string> = { ")": "(", "]": "[", "}": "{" };
const ENDS_SENTENCE = ".,;:!?'*";

/** Where the addresses in a text begin and end. */
export function addressesIn(text: string): { from: number; to: number }[] {
  const found = [];
  for (const { 0: candidate, index } of text.matchAll(CANDIDATE)) {
    // Another may follow it with no space between.
    for (let at = 0, gap = 0; gap >= 0; gap = candidate.slice(at).search(SCHEME)) {
      const from = at + gap;
      at = from + lengthOfAddress(candidate.slice(from));
      found.push({ from: index + from, to: index + at });
    }
  }
  return found;
}

/** It ends before a bracket that it has not opened, and before prose that needs no space. */
function lengthOfAddress(candidate: string): number {
  const open: string[] = [];
  let [end, previous, isInHost, partIsUnspaced] = [candidate.indexOf("//") + 2, "", true, false];
  for (const letter of candidate.slice(end)) {
    if (letter in OPENER_OF && open.pop() !== OPENER_OF[letter]) break;
    if ("([{".includes(letter)) open.push(letter);
    if ("/?#&=".includes(letter)) isInHost = partIsUnspaced = false;
    if (UNSPACED.test(letter)) {
      // After a digit in a path it is more likely a title, as in /wiki/2008年.
      if (!partIsUnspaced && (isInHost ? /\w/ : /[a-z,;!]/i).test(previous)) break;
      partIsUnspaced = true;
    }
    end += letter.length;
    previous = letter;
  }
  while (ENDS_SENTENCE.includes(candidate[end - 1]!)) end--;
  return end;
}

/** `https://bank.example@evil.example` is not. Nor is one that signs its reader in as another. */
export function isSafeToLink(address: string): boolean {
  try {
    const { username, password, hash } = new URL(address);
    return !username && !password && !/[#&](token|badge)=/.test(hash);
  } catch {
    return false;
  }
}
