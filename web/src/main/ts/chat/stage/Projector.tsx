import { Text } from "../conversation/Text";
import { isReadable } from "../model/messages";
import type { Room } from "../model/Room";
import { Banners } from "../shell/Urgent";
import { useModal } from "../ui/Dialog";
import { IconButton } from "../ui/Icon";
import { goBack, hrefOf } from "../ui/route";
import { PollView } from "./Poll";
import { pollIn } from "./polls";
import { isAnswered, leads, useQuestions } from "./questions";
import { VOTE } from "../rooms/ranking";

const SHOWN_MAX = 5;

/** For the hall's screen: the open questions with the most votes, and a moderator's latest poll. */
export function Projector({ room }: { room: Room }) {
  const close = () => goBack(hrefOf("room", room.id, "votes"));
  const open = useQuestions(room).filter(({ answered }) => !answered);
  const asked = room.messages.value
    .filter((each) => isReadable(each) && pollIn(each) && leads(room, each.sender))
    .pop();
  return (
    <dialog class="projector" aria-label="Projector" {...useModal(close)} onClick={undefined}>
      <Banners session={room.session} />
      <header>
        <h1 dir="auto">{room.state.name.value}</h1>
        <IconButton icon="close" label="Close" onClick={close} />
      </header>
      {room.session.connection.value !== "live" && <p role="status">Not connected just now</p>}
      <div class="projected">
        {asked && !isAnswered(room, asked) && (
          <PollView room={room} message={asked} poll={pollIn(asked)!} />
        )}
        <ol aria-label="Open questions">
          {open.slice(0, SHOWN_MAX).map(({ message, voters }) => (
            <li key={message.id}>
              <span>
                {VOTE} {voters.size}
              </span>
              <Text room={room} {...message} />
              {message.edit && <small class="quiet">edited</small>}
            </li>
          ))}
          {open.length === 0 && <li class="quiet">No open questions</li>}
        </ol>
      </div>
    </dialog>
  );
}
