import type { Signal } from "@preact/signals";
import { useEffect, useRef } from "preact/hooks";
import { Icon } from "./Icon";

const ACCENTS = /[\u0300-\u036f\u0591-\u05bd\u05bf\u05c1\u05c2\u05c7\u0640\u064b-\u065f\u0670]/g;
const UNSTROKED: Record<string, string> = { đ: "d", ħ: "h", ł: "l", ø: "o", ŧ: "t" };

/** Text without case or accents. It must find all that the node does by its class `Folding`. */
export const plain = (text: string) =>
  text
    .toLowerCase()
    .normalize("NFD")
    .replace(ACCENTS, "")
    .replace(/\P{ASCII}/gu, (letter) => UNSTROKED[letter] ?? letter.toUpperCase().toLowerCase());

interface Props {
  label: string;
  term: Signal<string>;
  focused?: boolean;
}

export function SearchBox({ label, term, focused }: Props) {
  const input = useRef<HTMLInputElement>(null);
  useEffect(() => {
    if (focused) input.current?.focus();
  }, []);
  return (
    <div class="search-box">
      <Icon name="search" size={18} />
      <input
        ref={input}
        type="search"
        aria-label={label}
        placeholder={label}
        maxLength={100}
        value={term.value}
        onInput={(event) => (term.value = event.currentTarget.value)}
      />
    </div>
  );
}
