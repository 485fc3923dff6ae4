import { allAt, type Choices, choose, laterIn, merged } from "../model/choices";
import type { RoomEvent } from "../model/events";
import { keepTrying, pause } from "../model/requests";
import type { Session } from "../model/Session";

/** Each exchange that brings news is a write to the host's disk. */
const EVERY_MILLIS = 20_000;

interface Shared {
  /** For each room, the order key up to which all was read. */
  read?: Record<string, string>;
  notify?: {
    interest?: string;
    muted?: readonly string[];
    mutedAt?: Choices["times"];
    chosenAt: number;
  };
}

/**
 * Carries what was read, and the settings, to each host that the page uses, and merges what the
 * user's other browsers have left there. Each part only moves forward, so a lost write is mended by
 * the next. Returns the way to stop.
 */
export function shareSettings(session: Session): () => void {
  let stopped = false;
  let hasGathered = false;
  void (async () => {
    while (!stopped) {
      const live = session.connection.value === "live";
      if (live && !hasGathered) void gather(session);
      hasGathered ||= live;
      if (live) await merge(session).catch(() => {});
      await pause(live ? EVERY_MILLIS : 500);
    }
  })();
  return () => void (stopped = true);
}

export function chooseInterest(session: Session, interest: string) {
  session.shelf.put("notify", interest);
  noteChoice(session);
}

/** The node is told at once, since a phone's notifies by itself. */
export function setMuted(session: Session, room: string, isMuted: boolean) {
  const others = session.muted.value.filter((each) => each !== room);
  const before = mutedIn(session);
  const time = Math.max(Date.now(), (before.times[room] ?? 0) + 1);
  keepMuted(session, choose(before, isMuted ? [...others, room] : others, time));
  keepTrying(async () => session.isStopped || merge(session));
}

/** @param others those that a list without a time for each room has left out on purpose */
function mutedIn({ muted, shelf }: Session, others: readonly string[] = []): Choices {
  const times = shelf.get<Choices["times"]>("mutedAt");
  return {
    chosen: muted.value,
    times: times ?? allAt([...muted.value, ...others], shelf.get("notifyChosenAt") ?? 0),
  };
}

function keepMuted(session: Session, { chosen, times }: Choices) {
  session.muted.value = chosen;
  session.shelf.put("muted", chosen);
  session.shelf.put("mutedAt", times);
}

/** A list of muted rooms with no times of its own would take this one, so it gets them first. */
function setChosenAt(session: Session, time: number) {
  keepMuted(session, mutedIn(session));
  session.shelf.put("notifyChosenAt", time);
}

function noteChoice(session: Session) {
  // The later choice wins, and the clock may have been ahead at the last one.
  const last = session.shelf.get<number>("notifyChosenAt") ?? 0;
  setChosenAt(session, Math.max(Date.now(), last + 1));
}

/** A user's further device asks each host at each visit, since her other devices may have used any. */
async function gather(session: Session) {
  const { hosts, user } = session;
  if (!hosts) return;
  const isFurtherDevice = session.rooms.value
    .flatMap((room) => room.state.roll.eventsOf([user]) as RoomEvent[])
    .some(({ sender, event_id }) => sender === user && !hosts.signer.log.nameOf(event_id));
  for (const address of isFurtherDevice ? hosts.addresses() : []) {
    await hosts
      .visitBriefly(address)
      .then((request) => (session.isStopped ? undefined : merge(session, request)))
      .catch(() => {});
    if (session.isStopped) return;
  }
}

async function merge(session: Session, request = session.request) {
  const path = `/user/${encodeURIComponent(session.user)}/account_data/chat.harbor.app`;
  const theirs = await request<Shared>("GET", path).catch((failure): Shared => {
    if (failure.status === 404) return {};
    throw failure;
  });
  const read = { ...theirs.read };
  for (const { id, reading } of session.rooms.value) {
    reading.readElsewhere(read[id] ?? "");
    if (reading.readThrough) read[id] = reading.readThrough;
  }
  let { notify } = theirs;
  const own = mutedIn(session, notify?.muted);
  const chosenAt = session.shelf.get<number>("notifyChosenAt") ?? 0;
  if (chosenAt > (notify?.chosenAt ?? 0)) {
    notify = { ...notify, interest: session.shelf.get<string>("notify"), chosenAt };
  } else if (notify && notify.chosenAt > chosenAt) {
    if (notify.interest) session.shelf.put("notify", notify.interest);
    setChosenAt(session, notify.chosenAt);
  }
  const { muted = [], mutedAt, chosenAt: theirTime = 0 } = theirs.notify ?? {};
  const hosts = {
    chosen: muted,
    times: mutedAt ?? allAt([...muted, ...(theirs.notify?.muted ? own.chosen : [])], theirTime),
  };
  const all = merged(own, hosts);
  if (laterIn(hosts, own).length > 0) keepMuted(session, all);
  if (laterIn(own, hosts).length > 0)
    notify = { chosenAt, ...notify, muted: all.chosen, mutedAt: all.times };
  const same =
    JSON.stringify([read, notify]) === JSON.stringify([theirs.read ?? {}, theirs.notify]);
  if (!same) await request("PUT", path, { read, notify });
}
