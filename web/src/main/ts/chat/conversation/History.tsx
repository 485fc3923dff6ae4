import { useComputed, useSignal, useSignalEffect } from "@preact/signals";
import type { RefObject } from "preact";
import { useCallback, useEffect, useState } from "preact/hooks";
import { t } from "../../common/i18n";
import { firstFrom, orderOf } from "../model/events";
import { keepViewing } from "../model/gaps";
import type { Message } from "../model/messages";
import type { Room } from "../model/Room";
import { UNEXPLAINED } from "../model/Timeline";
import { Icon } from "../ui/Icon";
import { toast } from "../ui/Toasts";
import { Fold } from "./Fold";
import { GapRow } from "./GapRow";
import { hasActions } from "./actions";
import { MessageRow } from "./MessageRow";
import { Notice, Start, Withdrawn } from "./Notices";
import { OutgoingRow } from "./OutgoingRow";
import { PassedPointer } from "./PassedPointer";
import { continues, rowsOf, withGap, type Row } from "./rows";
import { RowWindow } from "./RowWindow";
import { dayOf, sameDay } from "./words";
import { DeleteDialog, MemberCard, MessageMenu, ReportDialog, VenueBan } from "../later/later";

const LOAD_WITHIN_ROWS = 60;
/** For someone who has not scrolled back, and mostly will not. A first sync has 50 events. */
const LOAD_AT_END_WITHIN_ROWS = 10;
/** Fewer, since this takes the air from others. */
const FETCH_WITHIN_ROWS = 25;

// The reach line tells of a lost connection, and what failed is tried again when it is back.
const later = () => {};

const messagesOf = (rows: Row[]) =>
  rows.flatMap((row) => ("message" in row ? row.message : row.kind === "folded" ? row.fold : []));

/** The scrolling part of a conversation. */
export function History({ room, list }: { room: Room; list: RefObject<RowWindow<Row> | null> }) {
  const { reading, timeline, session } = room;
  const opened = useSignal<ReadonlySet<string>>(new Set());
  const rows = useComputed(() => {
    const { outbox } = session;
    const held = room.outgoing.value.some(
      (entry) => entry.refusal || outbox.delayed.value.has(outbox.queueOf(entry)),
    );
    // Edits, reactions and deletions show at their targets in a moment, unless they are held up.
    const outgoing = room.outgoing.value.filter(({ deed }) => held || deed.kind === "post");
    const all = rowsOf(
      session.user,
      room.events.value,
      room.messages.value,
      outgoing,
      opened.value,
    );
    return withGap(all, timeline.hole.value, timeline.showsBeyondHole.value);
  });
  // It stays where it was when the room was opened, although reading goes on.
  const [firstUnread] = useState(() =>
    reading.upTo.value && timeline.covers(reading.upTo.value)
      ? reading.fresh.value[0]?.order
      : undefined,
  );
  const [cameLate] = useState(() => new Set<string>());
  const view = useSignal<{ from: string; atEnd: boolean }>();
  const [menu, setMenu] = useState<{ id: string; anchor: Element }>();
  const [deleting, setDeleting] = useState<string>();
  const [banning, setBanning] = useState<string>();
  const [reporting, setReporting] = useState<{ id: string; sender: string }>();
  const [person, setPerson] = useState<string>();
  const onMenu = useCallback((id: string, anchor: Element) => setMenu({ id, anchor }), []);
  const live = session.connection.value === "live";
  for (const { id } of reading.late.value) cameLate.add(id);

  const [isNearGap, setIsNearGap] = useState(false);
  const gapEnd = timeline.missing.value?.end;
  const waits = isNearGap && timeline.waitsForNode.value;
  useEffect(
    () => (gapEnd && live ? keepViewing(session.request, room.id, waits) : undefined),
    [waits ? gapEnd : !gapEnd, live],
  );

  const onView = (from: number, to: number, atEnd: boolean, scrolledBy: Row[][]) => {
    const shown = rows.value.slice(from, to);
    const messages = messagesOf(shown);
    if (!document.hidden) reading.saw(...scrolledBy.map(messagesOf), messages);
    const first = shown[0]?.key ?? "";
    if (view.value?.from !== first || view.value.atEnd !== atEnd)
      view.value = { from: first, atEnd };
    const gap = rows.value.findIndex((row) => row.kind === "gap");
    const isWithin = (count: number) => gap >= 0 && gap <= to && from - gap < count;
    setIsNearGap(isWithin(FETCH_WITHIN_ROWS));
    if (!live) return;
    if (room.membership.value === "join") {
      const isBeyond = timeline.showsBeyondHole.value;
      const margin = atEnd ? LOAD_AT_END_WITHIN_ROWS : LOAD_WITHIN_ROWS;
      if (isBeyond ? isWithin(LOAD_WITHIN_ROWS) : from < margin)
        timeline.loadEarlier(250).catch(later);
      if (isBeyond && from < Math.min(gap, LOAD_WITHIN_ROWS))
        timeline.loadBeyondHole().catch(later);
    }
    for (const { id, withdrawn } of messages) {
      if (withdrawn === UNEXPLAINED) timeline.explain(id).catch(later);
    }
  };

  useSignalEffect(() => {
    const id = room.wanted.value;
    if (id === undefined) return;
    room.wanted.value = undefined;
    locate(room, id).then(
      async (order) => {
        const row = rows.value[firstFrom(rows.value, `${order}+`, ({ key }) => key) - 1]!;
        pointOut((await list.current?.goTo(row.key))?.querySelector("article"));
      },
      () => toast(t("That message cannot be shown just now.")),
    );
  });

  const toggle = (fold: Message[]) => {
    const ids = new Set(opened.value);
    for (const { id } of fold) if (!ids.delete(id)) ids.add(id);
    opened.value = ids;
  };

  const draw = (row: Row, index: number) => {
    const previous = rows.value[index - 1];
    const newDay = previous && row.kind !== "gap" && !sameDay(previous.time, row.time);
    const unread = row.key === firstUnread;
    return (
      <div key={row.key}>
        {newDay && <p class="divider day">{dayOf(row.time)}</p>}
        {unread && <p class="divider unread">{t("New messages")}</p>}
        {row.kind === "start" && <Start room={room} />}
        {row.kind === "gap" && <GapRow room={room} />}
        {row.kind === "notice" && <Notice room={room} event={row.event} />}
        {row.kind === "withdrawn" && (
          <Withdrawn room={room} message={row.message} count={row.count} />
        )}
        {"fold" in row && row.fold && (
          <Fold
            room={room}
            run={row.fold}
            isOpen={row.kind === "message"}
            onToggle={() => toggle(row.fold!)}
          />
        )}
        {row.kind === "outgoing" && <OutgoingRow room={room} entry={row.entry} />}
        {row.kind === "message" && (
          <MessageRow
            room={room}
            message={row.message}
            continued={!newDay && !unread && continues(previous, row)}
            last={index === rows.value.length - 1}
            late={cameLate.has(row.message.id)}
            onMenu={onMenu}
            onPerson={setPerson}
          />
        )}
      </div>
    );
  };

  const chosen = menu && room.message(menu.id);
  const fresh = reading.fresh.value.length;
  return (
    <div class="history">
      <PassedPointer room={room} viewFrom={view.value?.from ?? "~"} />
      <RowWindow
        handle={list}
        label={t("Messages")}
        rows={rows.value}
        initial={firstUnread}
        draw={draw}
        onView={onView}
        onKeyDown={moveFocus}
      />
      {view.value?.atEnd === false && (
        <button class="to-end" onClick={() => list.current!.goToEnd()}>
          {fresh > 0 &&
            t("{count, plural, one {# new message} other {# new messages}}", { count: fresh })}
          <span class="unseen"> {t("Go to the latest")}</span>
          <Icon name="down" size={20} />
        </button>
      )}
      {chosen && hasActions(room, chosen) && (
        <MessageMenu
          room={room}
          message={chosen}
          anchor={menu.anchor}
          onDelete={() => setDeleting(chosen.id)}
          onReport={() => setReporting(chosen)}
          onBan={() => setBanning(chosen.sender)}
          onPerson={() => setPerson(chosen.sender)}
          onClose={() => setMenu(undefined)}
        />
      )}
      {person && (
        <MemberCard
          room={room}
          member={room.state.roll.memberOf(person)}
          onClose={() => setPerson(undefined)}
        />
      )}
      {banning && <VenueBan room={room} user={banning} onClose={() => setBanning(undefined)} />}
      {reporting && (
        <ReportDialog
          room={room}
          user={reporting.sender}
          event={reporting.id}
          onClose={() => setReporting(undefined)}
        />
      )}
      {deleting && (
        <DeleteDialog room={room} id={deleting} onClose={() => setDeleting(undefined)} />
      )}
    </div>
  );
}

/** Loads the history back to a message, and returns its order key. */
async function locate(room: Room, id: string): Promise<string> {
  const event = room.timeline.get(id) ?? (await room.timeline.fetch(id));
  if (!event) throw new Error("The node does not have it.");
  await room.timeline.reach(orderOf(event));
  if (!room.timeline.get(id)) room.timeline.show(event);
  if (!room.timeline.get(id)) await room.timeline.explain(id);
  return orderOf(event);
}

function pointOut(message: HTMLElement | null | undefined) {
  message?.focus({ preventScroll: true });
  const wash = getComputedStyle(document.body).getPropertyValue("--accent-wash");
  message?.animate({ backgroundColor: [wash, wash, "transparent"] }, 2_500);
}

/** The arrow keys go from message to message, beginning with the last one on the screen. */
function moveFocus(event: KeyboardEvent) {
  const step = { ArrowDown: 1, ArrowUp: -1 }[event.key];
  if (!step) return;
  const log = event.currentTarget as HTMLElement;
  const messages = [...log.querySelectorAll("article")];
  const at = messages.indexOf((event.target as Element).closest("article")!);
  const { bottom } = log.getBoundingClientRect();
  const next =
    at < 0
      ? messages.filter((each) => each.getBoundingClientRect().top < bottom).pop()
      : messages[at + step];
  if (!next) return;
  event.preventDefault();
  next.focus({ preventScroll: true });
  next.scrollIntoView({ block: "nearest" });
}
