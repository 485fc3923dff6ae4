import { sentences, t } from "../../common/i18n";
import { FileMark, useWhereabouts } from "../files/FileMark";
import { deliveryWith } from "../files/Files";
import { FileView } from "../files/FileView";
import { PollMessage } from "../stage/Poll";
import { pollIn } from "../stage/polls";
import { isReadable, type Message } from "../model/messages";
import { replacementOf } from "../model/pins";
import { isAnnouncements, type Room } from "../model/Room";
import { UNEXPLAINED } from "../model/Timeline";
import { Avatar, tintOf } from "../ui/Avatar";
import { Icon } from "../ui/Icon";
import { AbsentMark, DeliveryMark } from "./DeliveryMark";
import { hasActions } from "./actions";
import { Quote } from "./Quote";
import { Reactions } from "./Reactions";
import { FoldedEdit } from "./Fold";
import { awaitsRestoring } from "./Restorable";
import { Text } from "./Text";
import { clockOf, whyWithdrawn } from "./words";
import { GuestMark } from "../members/GuestMark";
import { StaffMark } from "../members/StaffMark";

interface Props {
  room: Room;
  message: Message;
  /** It follows another of the same sender. */
  continued: boolean;
  last: boolean;
  late: boolean;
  onMenu(id: string, anchor: Element): void;
  onPerson(user: string): void;
}

export function MessageRow({ room, message, continued, last, late, onMenu, onPerson }: Props) {
  const { id, sender, edit, deletion, replyTo, folded } = message;
  const { text, file } = folded ?? message;
  const poll = pollIn(message);
  const { session } = room;
  const own = sender === session.user;
  const name = room.state.nameOf(sender);
  // Others read what the user reads only once its edit or deletion has come as far.
  const change = deletion ?? edit;
  const ofEvents =
    own && !message.withdrawn ? session.deliveries.of(id, change?.event_id ?? id) : undefined;
  const whereabouts = useWhereabouts(session.files, own ? file : undefined, id);
  const delivery = file ? deliveryWith(ofEvents, whereabouts) : ofEvents;
  const hasMenu = hasActions(room, message);
  const openMenu = (anchor: EventTarget | null) => hasMenu && onMenu(id, anchor as Element);
  const onTap = (event: MouseEvent) => {
    const onControl = (event.target as Element).closest("a, button, dialog, .person");
    const selecting = getSelection()?.isCollapsed === false;
    if (matchMedia("(hover: none)").matches && !onControl && !selecting)
      openMenu(event.currentTarget);
  };
  const onKeyDown = (event: KeyboardEvent) => {
    if (event.key !== "Enter" || event.target !== event.currentTarget) return;
    event.preventDefault();
    openMenu((event.target as Element).querySelector(".bubble"));
  };
  const traits = {
    own,
    continued,
    gone: !isReadable(message) && !folded,
    unreadable: message.isLocked,
    mentioning: room.mentionsUser(message),
  };
  const isNamed = !own && !continued;
  // A keyboard or a screen reader gets there through the message's menu.
  const opensCard = { class: "person", onClick: () => onPerson(sender) };
  const byline = (
    <bdi class={`sender ${tintOf(sender)}`} title={sender}>
      {own ? t("You") : name}
    </bdi>
  );
  return (
    <article
      class={[
        "message",
        ...Object.entries(traits).flatMap(([trait, has]) => (has ? trait : [])),
      ].join(" ")}
      data-event-id={id}
      data-delivery={delivery}
      data-withdrawn={message.withdrawn}
      tabIndex={-1}
      onKeyDown={onKeyDown}
    >
      {isNamed && (
        <span {...opensCard}>
          <Avatar id={sender} name={name} size="small" />
        </span>
      )}
      <div class="message-body">
        <div class="bubble" onClick={onTap}>
          <div class={isNamed ? "byline" : "unseen"}>
            {isNamed ? <span {...opensCard}>{byline}</span> : byline}
            {!own && room.state.roll.isStaff(sender) && <StaffMark />}
            {!own && room.state.roll.isVisitor(sender) && <GuestMark />}
          </div>
          {replyTo && (
            <button class="quote-link" onClick={() => room.jumpTo(replyTo)}>
              <Quote room={room} id={replyTo} />
            </button>
          )}
          {file && <FileView key={file.hash} session={session} file={file} text={text} />}
          {whereabouts && <FileMark session={session} where={whereabouts} />}
          {poll && <PollMessage room={room} message={message} poll={poll} />}
          <div class="words">
            {!poll && file?.name !== "" && <Content room={room} message={message} />}
            <span class="meta">
              {late && !message.isRestored && <span class="late">{t("Arrived late")}</span>}
              {message.isAbsent && <AbsentMark room={room} id={id} />}
              {isAnnouncements(room) && replacementOf(room, id) && (
                <span class="late">{t("Replaced by a correction")}</span>
              )}
              {folded && <span class="late">{t("Unconfirmed")}</span>}
              {message.isRestored && <span class="late">{t("Restored")}</span>}
              {edit && <span>{t("edited")}</span>}
              <time>{clockOf(message.time)}</time>
              {delivery && <DeliveryMark delivery={delivery} room={room} spelt={last} />}
            </span>
          </div>
        </div>
        {message.foldedEdit && <FoldedEdit room={room} message={message} />}
        {message.reactions && <Reactions room={room} message={message} />}
      </div>
      {hasMenu && (
        <button
          class="icon-button message-more"
          aria-label={t("Message actions")}
          aria-haspopup="dialog"
          tabIndex={-1}
          onClick={(event) => openMenu(event.currentTarget)}
        >
          <Icon name="more" size={18} />
        </button>
      )}
    </article>
  );
}

function Content({ room, message }: { room: Room; message: Message }) {
  const { id, sender, mentioned, edit, deletion, withdrawn } = message;
  const { text } = message.folded ?? message;
  if (withdrawn) {
    // Only the user's own come here. They may want the words, to say them again.
    const event = room.timeline.get(id);
    const words =
      !deletion && (event?.content.body ?? event?.unsigned["chat.harbor.withdrawn_text"]);
    return (
      <p class="text">
        {words && <s dir="auto">{words}</s>}
        {sentences(
          withdrawn === UNEXPLAINED
            ? t("It is not available here just now.")
            : t("Withdrawn: {reason}.", { reason: whyWithdrawn(withdrawn, "user") }),
          awaitsRestoring(id) && t("A moderator can restore it."),
        )}
      </p>
    );
  }
  if (!deletion) return <Text room={room} text={text} mentioned={mentioned} edit={edit} />;
  return (
    <p class="text">
      {deletion.sender === sender ? t("Message deleted") : t("Message deleted by a moderator")}
    </p>
  );
}
