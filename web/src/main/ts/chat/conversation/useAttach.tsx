import type { Signal } from "@preact/signals";
import { useRef, useState } from "preact/hooks";
import { android } from "../../common/android";
import { t } from "../../common/i18n";
import { SendFile } from "../later/later";
import { isAnnouncements, type Room } from "../model/Room";
import { NewPoll } from "../later/later";
import { Icon } from "../ui/Icon";
import { Menu } from "../ui/Menu";

/**
 * What can be sent besides text. The button goes into the composer's form, and the dialogs beside it.
 *
 * @param chosen the files that wait to be confirmed, to which a paste adds
 */
export function useAttach(room: Room, chosen: Signal<File[]>, onSent: () => void) {
  const [anchor, setAnchor] = useState<Element>();
  const [isPolling, setPolling] = useState(false);
  const [files, camera] = [useRef<HTMLInputElement>(null), useRef<HTMLInputElement>(null)];
  const take = ({ currentTarget: input }: { currentTarget: HTMLInputElement }) => {
    chosen.value = [...chosen.value, ...(input.files ?? [])];
    input.value = "";
  };
  const [first] = chosen.value;
  const button = (
    <button
      type="button"
      class="icon-button"
      aria-label={t("Attach")}
      aria-haspopup="dialog"
      onClick={(event) => setAnchor(event.currentTarget)}
    >
      <Icon name="clip" />
    </button>
  );
  const dialogs = (
    <>
      <input ref={files} type="file" multiple hidden onChange={take} />
      <input
        ref={camera}
        type="file"
        accept="image/*"
        capture="environment"
        hidden
        onChange={take}
      />
      {anchor && (
        <Menu
          label={t("Attach")}
          anchor={anchor}
          onClose={() => setAnchor(undefined)}
          items={[
            { label: t("Picture or file"), icon: "clip", onSelect: () => files.current!.click() },
            !android &&
              matchMedia("(pointer: coarse)").matches && {
                label: t("Take a photo"),
                icon: "camera",
                onSelect: () => camera.current!.click(),
              },
            !isAnnouncements(room) && {
              label: t("Poll"),
              icon: "votes",
              onSelect: () => setPolling(true),
            },
          ]}
        />
      )}
      {first && (
        <SendFile
          key={first}
          room={room}
          chosen={first}
          onSent={onSent}
          onClose={() => (chosen.value = chosen.value.filter((each) => each !== first))}
        />
      )}
      {isPolling && (
        <NewPoll room={room} talk="" onSent={onSent} onClose={() => setPolling(false)} />
      )}
    </>
  );
  return { button, dialogs };
}
