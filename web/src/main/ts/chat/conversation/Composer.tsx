import { useSignal } from "@preact/signals";
import { useEffect, useLayoutEffect, useRef, useState } from "preact/hooks";
import { t } from "../../common/i18n";
import { lettersTooMany } from "../model/Draft";
import { whyNotStored } from "../model/requests";
import type { Room } from "../model/Room";
import { showsNothing } from "../text/scripts";
import { Icon, IconButton } from "../ui/Icon";
import { isEditable } from "./actions";
import { Quote } from "./Quote";
import { useAttach } from "./useAttach";
import { keepFocus, useCompletion } from "./useCompletion";
import { useSlowMode } from "./useSlowMode";

/** Its keyboard has no Shift+Enter, so Enter begins a line there, and the button sends. */
const isPhone = () => matchMedia("(hover: none) and (pointer: coarse)").matches;

export function Composer({ room, onSent }: { room: Room; onSent(): void }) {
  const { draft } = room;
  const { text, replyTo, editing, isRescued } = draft.now.value;
  const field = useRef<HTMLTextAreaElement>(null);
  const [problem, setProblem] = useState<string>();
  const slow = room.state.slowModeSeconds.value;
  const wait = useSlowMode(room);
  const mention = useCompletion(room, () => field.current!);
  const chosen = useSignal<File[]>([]);
  const attach = useAttach(room, chosen, onSent);
  const takeFiles = (event: Event, data: DataTransfer | null) => {
    // A spreadsheet copies a picture of its cells beside their text.
    if (!data?.files.length || (data.getData("text/plain") && data.getData("text/html"))) return;
    event.preventDefault();
    chosen.value = [...data.files];
  };

  useLayoutEffect(() => grow(field.current!), [text]);
  useEffect(() => {
    // A phone's keyboard would hide half of the room that was just opened.
    if (replyTo || editing || matchMedia("(hover: hover)").matches) field.current!.focus();
  }, [replyTo, editing]);

  const submit = async (event: Event) => {
    event.preventDefault();
    mention.close();
    field.current!.focus();
    const outcome = await draft.submit();
    if (outcome === "too long")
      setProblem(
        t("That is too long by {count, plural, one {# letter} other {# letters}}.", {
          count: lettersTooMany(text),
        }),
      );
    else setProblem(outcome === "not stored" ? whyNotStored() : undefined);
    if (outcome === "sent" && !editing) onSent();
  };
  const editLast = (event: Event) => {
    // The key would go on to move the caret up, in the text that has just come.
    event.preventDefault();
    const own = room.messages.value.filter((m) => m.sender === room.session.user && isEditable(m));
    if (own.length > 0 && room.outgoing.value.length === 0) draft.edit(own.pop()!);
  };
  const onKeyDown = (event: KeyboardEvent) => {
    // Safari ends a composition before it tells of the key that did so, but marks the key.
    if (event.isComposing || event.keyCode === 229) return;
    if (mention.takes(event.key)) {
      event.preventDefault();
      event.stopPropagation();
    } else if (event.key === "Enter" && !event.shiftKey && !isPhone()) submit(event);
    else if (event.key === "Escape") draft.cancel();
    else if (event.key === "ArrowUp" && !text) editLast(event);
  };

  const form = (
    <form class="composer" onSubmit={submit}>
      {mention.list}
      {problem && (
        <p class="problem" role="alert">
          {problem}
        </p>
      )}
      {isRescued && (
        <p class="problem" role="alert">
          {t("The message that you edited is gone. Your text is kept here, to send as a new one.")}
        </p>
      )}
      {wait > 0 && !editing && (
        <p class="slow-mode" role="timer">
          <Icon name="clock" size={15} />{" "}
          {t("Slow mode: the next message can go in {seconds, number} s", { seconds: wait })}
        </p>
      )}
      {(editing || replyTo) && (
        <div class="composer-context">
          <Icon name={editing ? "edit" : "reply"} />
          {editing ? (
            <strong>{t("Editing your message")}</strong>
          ) : (
            <Quote room={room} id={replyTo!} />
          )}
          <IconButton
            icon="close"
            label={editing ? t("Cancel edit") : t("Cancel reply")}
            onClick={() => draft.cancel()}
          />
        </div>
      )}
      <div class="composer-line">
        {!editing && attach.button}
        <textarea
          ref={field}
          rows={1}
          dir="auto"
          aria-label={t("Message")}
          placeholder={
            slow ? t("Slow mode: one every {seconds, number} s", { seconds: slow }) : t("Message")
          }
          enterkeyhint={isPhone() ? "enter" : "send"}
          value={text}
          onKeyDown={onKeyDown}
          onPaste={(event) => takeFiles(event, event.clipboardData)}
          onDrop={(event) => takeFiles(event, event.dataTransfer)}
          onBlur={mention.close}
          onClick={mention.look}
          onInput={(event) => {
            const { value } = event.currentTarget;
            draft.type(value, !event.inputType || event.data === value);
            setProblem(undefined);
            mention.look();
          }}
          {...mention.aria}
        />
        <button
          class="primary"
          aria-label={editing ? t("Save") : t("Send")}
          disabled={showsNothing(text)}
          onMouseDown={keepFocus}
        >
          <Icon name={editing ? "check" : "send"} />
        </button>
      </div>
    </form>
  );
  return (
    <>
      {form}
      {attach.dialogs}
    </>
  );
}

function grow(field: HTMLTextAreaElement) {
  // The line keeps its height while the field is measured, or the timeline above would scroll.
  const line = field.parentElement!;
  line.style.height = `${line.offsetHeight}px`;
  field.style.height = "auto";
  field.style.height = `${field.scrollHeight + field.offsetHeight - field.clientHeight}px`;
  line.style.height = "";
}
