import { useSignal } from "@preact/signals";
import { useRef } from "preact/hooks";
import { say, type State, turn } from "./state";
import { disturbances, STEPS, wordsFor } from "./steps";

export function Tour({ state }: { state: State }) {
  const at = useSignal(0);
  const busy = useSignal(false);
  const step = STEPS[at.value]!;
  const disturbed = disturbances(step, state);
  // Once a claim has held, small talk that is on its way does not bring the wait back. And while a
  // step is turning the switches, it does not take that for the visitor's doing.
  const shown = useRef({ step, text: "", done: false, disturbed });
  const stands = shown.current.step === step && shown.current.done && disturbed.length === 0;
  if (!busy.value && !stands) shown.current = { step, ...wordsFor(step, state), disturbed };
  const { text, done, disturbed: toUndo } = shown.current;
  async function press() {
    if (busy.value) return;
    busy.value = true;
    for (const [name, on] of toUndo.length > 0 ? toUndo : Object.entries(step.turns ?? {}))
      await turn(name, on);
    if (toUndo.length === 0) {
      for (const [phone, words] of Object.entries(step.says ?? {})) await say(phone, words);
      at.value = (at.value + 1) % STEPS.length;
    }
    busy.value = false;
  }
  return (
    <section class="tour" aria-label="Tour">
      <p aria-live="polite">{text}</p>
      <button class={done ? "primary" : ""} onClick={press}>
        {toUndo.length > 0 ? "Undo that, and go on with the tour" : step.button}
      </button>
    </section>
  );
}
