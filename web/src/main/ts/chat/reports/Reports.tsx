import { useSignal } from "@preact/signals";
import { useEffect } from "preact/hooks";
import { numeral, t } from "../../common/i18n";
import { keepTrying } from "../model/requests";
import type { Session } from "../model/Session";
import { Bar, Blank } from "../ui/Pane";
import { staffOf } from "./filing";
import { caseOf, queueOf } from "./queue";
import type { Case } from "./report";
import { ReportCard } from "./ReportCard";

const headings = (): [Case["status"], string][] => [
  ["open", t("Open", {}, "status of reports")],
  ["unknown", t("With a colleague")],
  ["taken", t("Taken")],
  ["done", t("Done")],
];

/** Each join counts against the organiser's allowance, so more of one person's wait for a tap. */
const OPENED_UNASKED_MAX = 5;

/** The staff's queue. */
export function Reports({ session }: { session: Session }) {
  const venue = useSignal(session.hosts?.signer.sealer.keys.auditor.venue);
  useEffect(
    () => keepTrying(async () => void (venue.value ??= (await staffOf(session)).venue)),
    [],
  );
  const rooms = queueOf(session);
  const countOf = (user?: string) => rooms.filter((room) => room.reporter.value === user).length;
  return (
    <section class="pane">
      <Bar>
        <h1>{t("Reports")}</h1>
      </Bar>
      <div class="scroll">
        <div class="column reports">
          {rooms.length === 0 && (
            <Blank icon="shield" title={t("No reports")}>
              <p>{t("Anyone can report a message or a person. Only organisers see that here.")}</p>
            </Blank>
          )}
          {headings().map(([status, heading]) => {
            const those = rooms.filter((room) => caseOf(room).status === status);
            return (
              those.length > 0 && (
                <section key={status} aria-label={heading}>
                  <h2>
                    {heading} ({numeral(those.length)})
                  </h2>
                  {those.map((room) => (
                    <ReportCard
                      key={room.id}
                      room={room}
                      venue={venue.value}
                      opensUnasked={countOf(room.reporter.value) <= OPENED_UNASKED_MAX}
                    />
                  ))}
                </section>
              )
            );
          })}
        </div>
      </div>
    </section>
  );
}
