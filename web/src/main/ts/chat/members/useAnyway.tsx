import { useSignal } from "@preact/signals";
import { Refusal } from "../../common/api";
import { BEHIND } from "../model/requests";

/**
 * For a dialog whose act a host puts off while it lacks what the user has seen of the subject.
 *
 * @param label says what not waiting costs
 */
export function useAnyway(label: string) {
  const isBehind = useSignal(false);
  return {
    submit:
      (perform: (anyway: boolean) => Promise<unknown>) =>
      async ({ anyway }: Record<string, string>) => {
        try {
          await perform(anyway !== undefined);
        } catch (failure) {
          if (failure instanceof Refusal && failure.errcode === BEHIND) isBehind.value = true;
          throw failure;
        }
      },
    choice: isBehind.value && (
      <label class="choice">
        <input type="checkbox" name="anyway" />
        {label}
      </label>
    ),
  };
}
