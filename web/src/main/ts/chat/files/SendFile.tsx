import { useEffect, useLayoutEffect, useMemo, useRef, useState } from "preact/hooks";
import { rich, t } from "../../common/i18n";
import { lettersTooMany } from "../model/Draft";
import { notStored, pause } from "../model/requests";
import type { Room } from "../model/Room";
import { FormDialog, Mistake } from "../ui/FormDialog";
import { toast } from "../ui/Toasts";
import { isPicture } from "./attachment";
import { sizeOf } from "../ui/words";
import { prepare, type Prepared } from "./prepare";
import { blobOf, useAddress } from "./useFile";

/** The next file's form waits so long, or a double tap would confirm that file too. */
const DOUBLE_TAP_MILLIS = 800;

let lastTapPassed: Promise<unknown> = Promise.resolve();

interface Props {
  room: Room;
  chosen: File;
  onSent(): void;
  onClose(): void;
}

/** Shows what is about to be sent, so that no slip of a paste sends anything. */
export function SendFile({ room, chosen, onSent, onClose }: Props) {
  const [ready, setReady] = useState<Prepared>();
  const isOpen = useRef(true);
  useLayoutEffect(() => () => void (isOpen.current = false), []);
  useEffect(() => {
    Promise.all([prepare(chosen), lastTapPassed]).then(
      ([prepared]) => setReady(prepared),
      (failure) => {
        const why =
          failure instanceof Mistake ? failure.message : t("That file could not be read.");
        toast(why, { danger: true });
        onClose();
      },
    );
  }, []);
  const address = useAddress(
    useMemo(() => ready && blobOf(ready.attachment, ready.plain), [ready]),
  );
  if (!ready) return null;
  const { attachment, encrypted, isStripped } = ready;
  const send = async (fields: Record<string, string>) => {
    const caption = fields.caption!.trim();
    if (lettersTooMany(caption) > 0) throw new Mistake(t("That caption is too long."));
    const text = caption || attachment.name;
    const file = { ...attachment, name: text === attachment.name ? "" : attachment.name };
    const { replyTo } = room.draft.now.value;
    await room.session.files.keep(file, encrypted);
    if (!isOpen.current) return room.session.files.drop(file);
    if (!(await room.send({ kind: "post", text, replyTo, file }))) throw notStored();
    if (!isOpen.current)
      toast(t("It was too late to cancel. You can delete the message."), { danger: true });
    lastTapPassed = pause(DOUBLE_TAP_MILLIS);
    if (replyTo) room.draft.cancel();
    onSent();
  };
  const title = isPicture(attachment) ? t("Send this picture?") : t("Send this file?");
  return (
    <FormDialog title={title} verb={t("Send")} onSubmit={send} onClose={onClose}>
      {isPicture(attachment) && <img class="whole-picture" src={address} alt="" />}
      <p class="quiet">
        {rich("{name}, {size}.", { name: attachment.name, size: sizeOf(attachment.size) })}{" "}
        {isStripped
          ? t("Where and when it was taken has been removed.")
          : t("It goes as it is, with any place or name that it records.")}
      </p>
      <label class="field">
        {t("Caption")}
        <input name="caption" dir="auto" autocomplete="off" />
      </label>
    </FormDialog>
  );
}
