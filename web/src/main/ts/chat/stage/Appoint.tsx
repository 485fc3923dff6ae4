import { useSignal } from "@preact/signals";
import { useEffect } from "preact/hooks";
import { t } from "../../common/i18n";
import { badgeOf } from "../model/Roll";
import type { Room } from "../model/Room";
import { usePeople } from "../people/usePeople";
import type { Talk } from "../programme/talks";
import { ActionButton } from "../ui/ActionButton";
import { Dialog } from "../ui/Dialog";
import { onceCaughtUp, reasonOf } from "../ui/FormDialog";
import { SearchBox } from "../ui/SearchBox";
import { speakerKey } from "./chairs";
import { chairsOf, dismissChair, makeChair } from "./hallChairs";
import { putSetting } from "./settings";

const SHOWN_MAX = 4;

interface Props {
  room: Room;
  talk: Talk;
  /** The whole programme. */
  all: Talk[];
  onClose(): void;
}

/** For an organiser. */
export function Appoint({ room, talk, all, onClose }: Props) {
  const { session, state } = room;
  const { hall } = talk;
  // Said here, since a toast would lie behind the dialog.
  const [term, outcome] = [useSignal(""), useSignal("")];
  const found = usePeople(session, term.value);
  const awaited = found?.awaited ? [{ user: found.awaited, name: t("Not signed in yet") }] : [];
  useEffect(() => void state.roll.loadAll(), []);
  const speakers = state
    .settingsUnder(speakerKey(talk.id))
    .filter(({ content }) => content.value === "true")
    .map(({ state_key }) => state_key!.slice(speakerKey(talk.id).length));
  const roomsOf = (talks: Talk[]) => [...new Set(talks.map((each) => each.room))];
  const inHall = all.filter((each) => each.hall === hall);
  const chairs = useSignal<string[]>([]);
  const readChairs = async () => void (chairs.value = await chairsOf(session, roomsOf(inHall)));
  const doing = (deed: () => Promise<unknown>) => async () => {
    outcome.value = await onceCaughtUp(deed).then(() => "", reasonOf);
  };
  useEffect(() => void doing(readChairs)(), []);
  const changingChairs = (deed: () => Promise<unknown>) => doing(() => deed().finally(readChairs));
  // A chair need not have joined this room, which then does not know her name.
  const nameOf = (user: string) =>
    found?.people.find((each) => each.user === user)?.name ?? state.nameOf(user);
  const roomsInUse = roomsOf(inHall.filter((each) => !each.isCancelled));
  const setSpeaker = (user: string, value: string) =>
    doing(() => putSetting(room, speakerKey(talk.id, user), value));
  return (
    <Dialog title={t("Chair and speakers")} onClose={onClose}>
      <p class="quiet">
        {t(
          "A speaker runs the questions and polls of this talk. A chair becomes a moderator of each room that has a talk in {hall}.",
          { hall },
        )}
      </p>
      <SearchBox label={t("Name or badge number")} term={term} focused />
      <p role="status">{outcome.value}</p>
      <ul class="rows">
        {[...(found?.people ?? []), ...awaited].slice(0, SHOWN_MAX).map(({ user, name }) => (
          <li key={user} class="stage-part">
            <bdi>{name}</bdi> <span class="tag">{badgeOf(user)}</span>
            <div class="stage-buttons">
              {!speakers.includes(user) && (
                <ActionButton class="pill" act={setSpeaker(user, "true")}>
                  {t("Make speaker")}
                </ActionButton>
              )}
              <ActionButton
                class="pill"
                act={changingChairs(() => makeChair(session, roomsInUse, user))}
              >
                {t("Make chair")}
              </ActionButton>
            </div>
          </li>
        ))}
        {chairs.value.map((user) => (
          <li key={`chair ${user}`} class="row">
            <span class="lines">
              {t("{name} is a chair of {hall}.", { name: nameOf(user), hall })}
            </span>
            <ActionButton
              class="pill"
              act={changingChairs(() => dismissChair(session, roomsOf(inHall), user))}
            >
              {t("Withdraw")}
            </ActionButton>
          </li>
        ))}
        {speakers.map((user) => (
          <li key={`speaker ${user}`} class="row">
            <span class="lines">{t("{name} is a speaker.", { name: nameOf(user) })}</span>
            <ActionButton class="pill" act={setSpeaker(user, "")}>
              {t("Withdraw")}
            </ActionButton>
          </li>
        ))}
      </ul>
    </Dialog>
  );
}
