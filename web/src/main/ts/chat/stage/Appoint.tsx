import { useSignal } from "@preact/signals";
import { useEffect } from "preact/hooks";
import { t } from "../../common/i18n";
import { setLevel } from "../members/deeds";
import { roomPath } from "../model/requests";
import { badgeOf } from "../model/Roll";
import type { Room } from "../model/Room";
import { type Levels, MODERATOR } from "../model/RoomState";
import type { Session } from "../model/Session";
import { usePeople } from "../people/usePeople";
import type { Talk } from "../programme/talks";
import { ActionButton } from "../ui/ActionButton";
import { Dialog } from "../ui/Dialog";
import { onceCaughtUp, reasonOf } from "../ui/FormDialog";
import { SearchBox } from "../ui/SearchBox";
import { speakerKey } from "./chairs";
import { putSetting } from "./settings";

const SHOWN_MAX = 4;

/** If it fails halfway, doing it again does the rest. */
async function makeModerator(session: Session, rooms: Set<string>, user: string) {
  for (const id of rooms) {
    await session.request("POST", roomPath(id, "join"), {});
    const levels = await session.request<Levels>(
      "GET",
      roomPath(id, "state", "m.room.power_levels"),
    );
    const needed = Math.max(MODERATOR, levels.redact);
    if ((levels.users[user] ?? levels.users_default) < needed)
      await setLevel({ id, session }, user, needed);
  }
}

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
  const roomsOfHall = new Set(
    all.filter((each) => each.hall === hall && !each.isCancelled).map((each) => each.room),
  );
  const doing =
    (deed: () => Promise<unknown>, done = "") =>
    async () => {
      outcome.value = await onceCaughtUp(deed).then(() => done, reasonOf);
    };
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
                act={doing(
                  () => makeModerator(session, roomsOfHall, user),
                  t("{name} is a chair of {hall}.", { name, hall }),
                )}
              >
                {t("Make chair")}
              </ActionButton>
            </div>
          </li>
        ))}
        {speakers.map((user) => (
          <li key={`speaker ${user}`} class="row">
            <span class="lines">{t("{name} is a speaker.", { name: state.nameOf(user) })}</span>
            <ActionButton class="pill" act={setSpeaker(user, "")}>
              {t("Withdraw")}
            </ActionButton>
          </li>
        ))}
      </ul>
    </Dialog>
  );
}
