import { useSignal } from "@preact/signals";
import encodeQR from "qr";
import { useEffect } from "preact/hooks";
import { android } from "../../common/android";
import { sentences, t } from "../../common/i18n";
import { linkWith, type PosterState, posterState } from "../entry/poster";
import { roomPath } from "../model/requests";
import { isAnnouncements, type Room } from "../model/Room";
import type { Session } from "../model/Session";
import { isStaff } from "../reports/queue";
import { venueSetting } from "../rooms/order";
import { ActionButton } from "../ui/ActionButton";
import { Dialog } from "../ui/Dialog";
import { FormDialog, Mistake } from "../ui/FormDialog";
import { Icon } from "../ui/Icon";
import { CLOSED_TO_VISITORS, hasHadPoster } from "./closure";

// i18n-ignore
const [WORD, SHUT, CAP, RATE] = ["poster.word", "poster.shut", "poster.cap", "poster.rate"];
const POLL_MILLIS = 5_000;

interface DialogProps {
  /** The announcements, whose settings these are. */
  room: Room;
  onClose(): void;
}

const set = (room: Room, key: string, value: string) =>
  room.session.request("PUT", roomPath(room.id, "state", "chat.harbor.setting", key), { value });

/** For an organiser of a venue that has a poster. */
export function PosterControl({ session }: { session: Session }) {
  const room = session.rooms.value.find(isAnnouncements);
  return room && hasHadPoster(session) && isStaff(session) ? <Control room={room} /> : null;
}

function Control({ room }: { room: Room }) {
  const open = useSignal<typeof Change | undefined>(undefined);
  const Open = open.value;
  const { admitted, ready } = useCounts() ?? {};
  const word = room.state.setting(WORD);
  const isShut = !word || room.state.setting(SHUT) === "true";
  const isMuted = room.state.setting(CLOSED_TO_VISITORS) === "true";
  return (
    <fieldset class="card">
      <legend>{t("The poster")}</legend>
      <p class="quiet" role="status">
        {sentences(
          isShut
            ? t("It is shut, and admits nobody.")
            : t("Whoever has the word {word} can enter.", { word }),
          admitted !== undefined &&
            t("Guests so far: {count, number} of {cap, number}.", {
              count: admitted,
              cap: Number(room.state.setting(CAP)) || 0,
            }),
          !isShut && ready === 0 && t("This server has no badge to give just now."),
          isMuted && t("Guests can only read for now."),
        )}
      </p>
      <ActionButton class="action" act={() => set(room, CLOSED_TO_VISITORS, isMuted ? "" : "true")}>
        <Icon name={isMuted ? "bell" : "muted"} />{" "}
        {isMuted ? t("Let guests post again") : t("Stop guests’ posts everywhere")}
      </ActionButton>
      {word && (
        <>
          <ActionButton class="action" act={() => set(room, SHUT, isShut ? "" : "true")}>
            <Icon name="lock" /> {isShut ? t("Open the poster") : t("Shut the poster")}
          </ActionButton>
          <button type="button" class="action" onClick={() => (open.value = Change)}>
            <Icon name="edit" /> {t("Change the word or the limits")}
          </button>
          <button type="button" class="action" onClick={() => (open.value = Sheet)}>
            <Icon name="code" /> {t("Show the poster")}
          </button>
        </>
      )}
      {Open && <Open room={room} onClose={() => (open.value = undefined)} />}
    </fieldset>
  );
}

/** Undefined on a phone's own node, which admits nobody. */
function useCounts(): PosterState | undefined {
  const counts = useSignal<PosterState | undefined>(undefined);
  useEffect(() => {
    const ask = () =>
      posterState().then(
        (state) => (counts.value = state),
        () => {},
      );
    void ask();
    const timer = setInterval(ask, POLL_MILLIS);
    return () => clearInterval(timer);
  }, []);
  return counts.value;
}

function Change({ room, onClose }: DialogProps) {
  // As they were when it opened: a field that was left alone must not undo another's change.
  const before = useSignal(
    new Map([WORD, CAP, RATE].map((key) => [key, room.state.setting(key) ?? ""])),
  ).value;
  const save = async (fields: Record<string, string>) => {
    if (!/([\p{L}\p{N}].*){4}/u.test(fields[WORD]!))
      throw new Mistake(t("The word needs four letters or more."));
    for (const [key, old] of before) {
      const value = key === WORD ? fields[key]!.trim() : String(Number(fields[key]));
      if (value !== old) await set(room, key, value);
    }
  };
  const count = (key: string) => (
    <input name={key} type="number" min={1} max={65_000} defaultValue={before.get(key)} required />
  );
  return (
    <FormDialog title={t("The poster")} verb={t("Save")} onSubmit={save} onClose={onClose}>
      <label class="field">
        {t("Word")}
        <input name={WORD} dir="auto" defaultValue={before.get(WORD)} maxLength={32} required />
      </label>
      <p class="quiet">
        {t("With a new word, the posters on the walls stop working. Guests stay in.")}
      </p>
      <label class="field">
        {t("Most guests in all")}
        {count(CAP)}
      </label>
      <label class="field">
        {t("Most in a minute, at each server")}
        {count(RATE)}
      </label>
    </FormDialog>
  );
}

function Sheet({ room: { session, state }, onClose }: DialogProps) {
  const word = state.setting(WORD)!;
  const address = venueSetting(session, "address") ?? location.origin;
  const svg = encodeQR(`${address}/${linkWith(word)}`, "svg", { border: 4 });
  return (
    <Dialog title={t("The poster")} onClose={onClose}>
      <div class="door-sign">
        <h3 dir="auto">{venueSetting(session, "event")}</h3>
        <img
          alt={t("QR code of the poster")}
          src={`data:image/svg+xml,${encodeURIComponent(svg)}`}
        />
        <p>{t("Scan the code, or open this address and type the word.")}</p>
        <p dir="ltr">{address.replace(/^http:\/\//, "")}</p>
        <h3 dir="auto">{word}</h3>
      </div>
      {!android && (
        <div class="sheet-buttons">
          <button type="button" class="primary" onClick={() => print()}>
            {t("Print")}
          </button>
        </div>
      )}
    </Dialog>
  );
}
