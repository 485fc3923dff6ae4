import { rich, t } from "../../common/i18n";
import { Quote } from "../conversation/Quote";
import type { Room } from "../model/Room";
import { useName } from "../people/useName";
import { caseIn } from "./report";

/** Reminds a reporter what her report is about. The message is shown as it reads to her now. */
export function Reported({ room }: { room: Room }) {
  const { session } = room;
  const own = room.posts.value.filter(({ sender }) => sender === session.user);
  const { report } = caseIn(own, session.user, () => false);
  const name = useName(session, report?.subject);
  if (!report) return null;
  const scene = session.room(report.room ?? "");
  return (
    <section class="reported" aria-label={t("What you reported")}>
      <p>{rich("You reported {name}.", { name: session.screening.name(report.subject, name) })}</p>
      {scene && report.event && <Quote room={scene} id={report.event} lead={t("The message:")} />}
    </section>
  );
}
