import { useEffect } from "preact/hooks";
import { toggleReaction } from "../conversation/Reactions";
import { Text } from "../conversation/Text";
import { keepTrying } from "../model/requests";
import type { Room } from "../model/Room";
import { ActionButton } from "../ui/ActionButton";
import { Bar, Blank } from "../ui/Pane";
import { hrefOf } from "../ui/route";
import { briefTime } from "../ui/words";
import { byVotes, VOTE } from "./ranking";

const SHOWN_MAX = 100;
/** A vote follows its message, so the counts of all that is loaded are whole. */
const PAGE = 1_000;

/** A room's messages with the most votes first, as questions for a speaker. */
export function Votes({ room }: { room: Room }) {
  const { timeline, session, state } = room;
  const live = session.connection.value === "live";
  useEffect(() => {
    const load = async () => {
      await timeline.refresh();
      if (timeline.events.value.length < PAGE) await timeline.loadEarlier(PAGE);
    };
    return live ? keepTrying(load) : undefined;
  }, [live, timeline.stale.value]);
  const ranked = byVotes(room.messages.value).slice(0, SHOWN_MAX);
  return (
    <section class="pane" aria-label="By votes">
      <Bar up={hrefOf("room", room.id)}>
        <h1>By votes</h1>
      </Bar>
      <div class="scroll">
        <div class="column">
          {ranked.length === 0 && (
            <Blank icon="votes" title="No questions yet">
              <p>Ask in the room. The messages with the most {VOTE} come first here.</p>
            </Blank>
          )}
          <ol class="rows" aria-label="Questions">
            {ranked.map(({ message, voters }) => (
              <li key={message.id} class="row question">
                <button
                  type="button"
                  class={voters.has(session.user) ? "pill primary" : "pill"}
                  title="Vote"
                  aria-pressed={voters.has(session.user)}
                  disabled={!room.mayPost.value}
                  onClick={() => toggleReaction(room, message, VOTE)}
                >
                  {VOTE} {voters.size}
                </button>
                <div class="lines">
                  <Text room={room} {...message} />
                  <span class="preview">
                    <bdi>{state.nameOf(message.sender)}</bdi> · {briefTime(message.time)}
                  </span>
                </div>
              </li>
            ))}
          </ol>
          {timeline.waitsForNode.value && (
            <p class="footnote">Earlier messages have yet to reach this device.</p>
          )}
          {timeline.hasEarlier && (
            <div class="footnote">
              <ActionButton class="pill" act={() => timeline.loadEarlier(PAGE)}>
                Include earlier messages
              </ActionButton>
            </div>
          )}
        </div>
      </div>
    </section>
  );
}
