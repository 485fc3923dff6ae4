import { sentences, t } from "../../common/i18n";
import { FileView } from "../files/FileView";
import { type Deed, fileOf, type Outgoing } from "../model/Outbox";
import type { Room } from "../model/Room";
import { shownOf } from "../stage/tags";
import { Icon } from "../ui/Icon";
import { toast } from "../ui/Toasts";
import { nodeOf } from "./DeliveryMark";
import { Quote } from "./Quote";
import { Text } from "./Text";
import { lacksQuote, whyHeldUp, whyRefused } from "./words";

function textOf(deed: Deed, room: Room): string {
  if (deed.kind === "react") return t("Your reaction {emoji}", { emoji: deed.key });
  if (deed.kind === "redact") {
    const key = room.timeline.get(deed.target)?.content["m.relates_to"]?.key;
    return key ? t("Taking back {emoji}", { emoji: key }) : t("Your deletion");
  }
  return deed.kind === "edit" ? t("Your edit: {text}", { text: deed.text }) : shownOf(deed.text);
}

/** Something of the user's that is not in the history yet. */
export function OutgoingRow({ room, entry }: { room: Room; entry: Outgoing }) {
  const { id, deed, refusal, isSigned } = entry;
  const { outbox } = room.session;
  const file = fileOf(deed);
  const queue = outbox.queueOf(entry);
  const blocked = room.outgoing.value.some(
    (other) => other.refusal && other.id < id && outbox.queueOf(other) === queue,
  );
  const waiting = !entry.eventId && (blocked || outbox.delayed.value.has(queue));
  const obstacle = waiting && !refusal ? outbox.obstacles.value.get(id) : undefined;
  // Without a composer, the text would have nowhere to go. A signed one could show twice.
  const editable = "text" in deed && !file && room.mayPost.value && !isSigned;
  const takeBack = () => {
    room.draft.restore(deed);
    outbox.discard(id);
  };
  const cancel = async (then = () => {}) =>
    (await outbox.cancel(id)) ? then() : toast(t("It is on its way. Delete it once it shows."));
  return (
    <article
      class="message own"
      data-delivery={refusal ? "refused" : waiting ? "only_in_this_browser" : "sending"}
      tabIndex={-1}
    >
      <div class="message-body">
        <div class="bubble">
          <span class="unseen">{t("You")}</span>
          {deed.kind === "post" && deed.replyTo && <Quote room={room} id={deed.replyTo} />}
          {file && <FileView session={room.session} file={file} text={textOf(deed, room)} />}
          <div class="words">
            {file?.name !== "" && <Text room={room} text={textOf(deed, room)} />}
            <span class="meta">
              <span class="delivery" role={refusal ? "alert" : undefined}>
                <Icon name={refusal || waiting ? "warning" : "clock"} size={15} />
                {refusal
                  ? sentences(
                      isSigned ? t("Sent, but not shown.") : t("Not sent."),
                      whyRefused(refusal, nodeOf(room.session)),
                    )
                  : !waiting
                    ? t("Sending")
                    : blocked
                      ? t("Only in this browser. Waiting for the one above.")
                      : t("Only in this browser. Still trying.")}
              </span>
            </span>
          </div>
        </div>
        {obstacle && (
          <div class="remedies">
            <span class="quiet">{whyHeldUp(obstacle, entry, nodeOf(room.session))}</span>
            {lacksQuote(obstacle, entry) && (
              <>
                <button onClick={() => outbox.decideQuote(id, "drop")}>
                  {t("Send without it")}
                </button>
                {!entry.quote && (
                  <button onClick={() => outbox.decideQuote(id, "keep")}>
                    {t("Keep waiting")}
                  </button>
                )}
              </>
            )}
            <button onClick={() => outbox.giveUp(id)}>{t("Stop trying")}</button>
          </div>
        )}
        {waiting && !refusal && !obstacle && outbox.mayCancel(entry) && (
          <div class="remedies">
            {editable && (
              <button onClick={() => cancel(() => room.draft.restore(deed))}>{t("Edit")}</button>
            )}
            <button onClick={() => cancel()}>{t("Cancel")}</button>
          </div>
        )}
        {refusal && (
          <div class="remedies">
            {isSigned && (
              <span class="quiet">
                {t("It cannot be taken back, and will show if that changes.")}
              </span>
            )}
            <button onClick={() => outbox.retry(id)}>{t("Try again")}</button>
            {editable && <button onClick={takeBack}>{t("Edit")}</button>}
            <button onClick={() => outbox.discard(id)}>
              {isSigned ? t("Dismiss") : t("Discard")}
            </button>
          </div>
        )}
      </div>
    </article>
  );
}
