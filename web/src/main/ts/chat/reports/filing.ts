import { HARBOR } from "../../common/api";
import { t } from "../../common/i18n";
import { roomPath } from "../model/requests";
import type { Room } from "../model/Room";
import type { Session } from "../model/Session";
import { createSealedRoom } from "../people/direct";
import { Mistake } from "../ui/FormDialog";
import { gather } from "./evidence";
import { type Report, REPORT_ROOM, textsOf } from "./report";

export interface Staff {
  staff: string[];
  /** Those whom the user's next report is to invite. */
  recipients: string[];
  /** The venue's key. */
  venue: string;
}

export const staffOf = (session: Session) => session.request<Staff>("GET", `${HARBOR}/staff`);

/** A report is known by its name, so no other room may take that. */
export function mustNotNameAReport(name: string): string {
  if (name !== REPORT_ROOM) return name;
  throw new Mistake(
    t("That name is kept for reports. To make one, choose Report on a message or a person."),
  );
}

/** Returns the id of the report's room. */
export async function file(session: Session, report: Omit<Report, "evidence">): Promise<string> {
  const { subject, room, event, reason } = report;
  if (!session.hosts) {
    const path =
      room && event
        ? roomPath(room, "report", event)
        : `/users/${encodeURIComponent(subject)}/report`;
    return (await session.request<Record<string, string>>("POST", path, { reason }))[
      "chat.harbor.room_id"
    ]!;
  }
  const staff = (await staffOf(session)).recipients.filter((user) => user !== subject);
  if (staff.length === 0)
    throw new Mistake(
      t("No organiser is known who could take this. Please go to the staff in person."),
    );
  const evidence = room && event ? await gather(session, room, event) : "";
  // The host's last answer may never come, and the room is then made all the same.
  let stored: Promise<void> | undefined;
  const store = (id: string) => {
    stored = post(textsOf({ ...report, evidence }), (text) =>
      session.outbox.add(id, { kind: "post", text }),
    );
    return stored.catch(() => {});
  };
  const invite = staff.filter((user) => user !== session.user);
  const id = await createSealedRoom(session, { name: REPORT_ROOM, invite }, store).finally(
    () => stored,
  );
  return id;
}

async function post(texts: string[], add: (text: string) => Promise<boolean>) {
  for (const text of texts)
    if (!(await add(text))) throw new Mistake(t("This browser has no room to store that."));
}

export const postIn = (room: Room, texts: string[]) =>
  post(texts, (text) => room.send({ kind: "post", text }));

/** Posts a report again as an organiser's own, for all the staff's present devices. */
export async function copy(room: Room, report: Report) {
  const { session, state } = room;
  await state.roll.loadAll();
  for (const user_id of (await staffOf(session)).staff)
    if (user_id !== report.subject && !state.members.value.has(user_id))
      await session.request("POST", roomPath(room.id, "invite"), { user_id });
  await postIn(room, textsOf(report));
}
