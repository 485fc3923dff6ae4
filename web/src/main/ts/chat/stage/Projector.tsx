import { useLayoutEffect } from "preact/hooks";
import { numeral, t } from "../../common/i18n";
import { Text } from "../conversation/Text";
import { isReadable } from "../model/messages";
import type { Room } from "../model/Room";
import { Banners } from "../shell/Urgent";
import { shortened } from "../text/scripts";
import { useModal } from "../ui/Dialog";
import { IconButton } from "../ui/Icon";
import { goBack, hrefOf } from "../ui/route";
import { PollView } from "./Poll";
import { pollIn } from "./polls";
import { isAnswered, leads, useQuestions } from "./questions";
import { VOTE } from "../rooms/ranking";

const SHOWN_MAX = 5;
/** One essay must not make the others too small to read. */
const QUESTION_LENGTH_MAX = 500;
const SCALE_MIN = 0.4;
const SCALE_STEP = 0.05;

/** Nobody can scroll a hall's screen, so the type shrinks until all is on it. */
function fit(screen: HTMLElement) {
  for (let scale = 1; scale >= SCALE_MIN; scale -= SCALE_STEP) {
    screen.style.setProperty("--scale", String(scale));
    if (screen.scrollHeight <= screen.clientHeight) return;
  }
}

/** For the hall's screen: the open questions with the most votes, and a moderator's latest poll. */
export function Projector({ room }: { room: Room }) {
  const close = () => goBack(hrefOf("room", room.id, "votes"));
  const open = useQuestions(room, "all").filter(({ answered }) => !answered);
  const asked = room.messages.value
    .filter((each) => isReadable(each) && pollIn(each) && leads(room, each.sender))
    .pop();
  const modal = useModal(close);
  useLayoutEffect(() => {
    const screen = modal.ref.current!;
    const [resizes, changes] = [
      new ResizeObserver(() => fit(screen)),
      new MutationObserver(() => fit(screen)),
    ];
    resizes.observe(screen);
    changes.observe(screen, { childList: true, characterData: true, subtree: true });
    return () => [resizes, changes].forEach((each) => each.disconnect());
  }, []);
  return (
    <dialog class="projector" aria-label={t("Projector")} {...modal} onClick={undefined}>
      <Banners session={room.session} isForAll />
      <header>
        <h1 dir="auto">{room.state.name.value}</h1>
        <IconButton icon="close" label={t("Close")} onClick={close} />
      </header>
      {room.session.connection.value !== "live" && (
        <p role="status">{t("Not connected just now")}</p>
      )}
      {(room.timeline.hasEarlier || room.timeline.missing.value) && (
        <p role="status">{t("Earlier questions are still on their way")}</p>
      )}
      <div class="projected">
        {asked && !isAnswered(room, asked) && (
          <PollView room={room} message={asked} poll={pollIn(asked)!} />
        )}
        <ol aria-label={t("Open questions")}>
          {open.slice(0, SHOWN_MAX).map(({ message, voters }) => (
            <li key={message.id}>
              <span>
                {VOTE} {numeral(voters.size)}
              </span>
              <Text room={room} {...message} text={shortened(message.text, QUESTION_LENGTH_MAX)} />
              {message.edit && <small class="quiet">{t("edited")}</small>}
            </li>
          ))}
          {open.length === 0 && <li class="quiet">{t("No open questions")}</li>}
        </ol>
      </div>
    </dialog>
  );
}
