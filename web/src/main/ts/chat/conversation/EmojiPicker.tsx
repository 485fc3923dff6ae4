import { useMemo } from "preact/hooks";
import { t } from "../../common/i18n";
import { FormDialog, Mistake } from "../ui/FormDialog";

/** Unicode's blocks of emoji, the faces first. */
const BLOCKS = [
  [0x1f600, 0x1f64f],
  [0x1f90c, 0x1f9ff],
  [0x1f300, 0x1f5ff],
  [0x1f680, 0x1f6ff],
  [0x2600, 0x27bf],
] as const;

const KEY_BYTES_MAX = 64;

const allEmoji = () =>
  BLOCKS.flatMap(([first, last]) =>
    Array.from({ length: last - first + 1 }, (_, i) => String.fromCodePoint(first + i)),
  ).filter((each) => /\p{Emoji_Presentation}/u.test(each) && !/\p{Emoji_Component}/u.test(each));

/** The single emoji to tap, and a field for those that only a keyboard has, such as flags. */
export function EmojiPicker({ onPick, onClose }: { onPick(key: string): void; onClose(): void }) {
  const emoji = useMemo(allEmoji, []);
  const submit = (fields: Record<string, string>) => {
    const key = fields.emoji!.trim();
    const isEmoji = /\p{Extended_Pictographic}|\p{Regional_Indicator}|\u20e3/u.test(key);
    if (!isEmoji || /[\p{L}\s]/u.test(key) || new TextEncoder().encode(key).length > KEY_BYTES_MAX)
      throw new Mistake(t("Type or paste one emoji."));
    onPick(key);
  };
  return (
    <FormDialog title={t("React")} verb={t("React")} onSubmit={submit} onClose={onClose}>
      <label class="field">
        {t("Any emoji")}
        <input name="emoji" autocomplete="off" />
      </label>
      <div class="emoji-grid" role="group" aria-label={t("Emoji")} onKeyDown={moveInGrid}>
        {emoji.map((key, i) => (
          <button
            type="button"
            tabIndex={i === 0 ? 0 : -1}
            onClick={() => {
              onPick(key);
              onClose();
            }}
          >
            {key}
          </button>
        ))}
      </div>
    </FormDialog>
  );
}

/** The arrow keys move among the buttons, and only the one that was left last is a stop for Tab. */
function moveInGrid(event: KeyboardEvent) {
  const grid = event.currentTarget as HTMLElement;
  const columns = getComputedStyle(grid).gridTemplateColumns.split(" ").length;
  const right = document.dir === "rtl" ? -1 : 1;
  const step = { ArrowLeft: -right, ArrowRight: right, ArrowUp: -columns, ArrowDown: columns }[
    event.key
  ];
  if (!step) return;
  event.preventDefault();
  const buttons = [...grid.children] as HTMLElement[];
  const from = event.target as HTMLElement;
  const to = buttons[buttons.indexOf(from) + step];
  if (!to) return;
  [from.tabIndex, to.tabIndex] = [-1, 0];
  to.focus();
}
