import { useEffect, useState } from "preact/hooks";
import { afterColon, sentences, t } from "../../common/i18n";
import { whereItIs } from "../conversation/DeliveryMark";
import type { Delivery } from "../model/events";
import { pause } from "../model/requests";
import type { Session } from "../model/Session";
import { Icon } from "../ui/Icon";
import type { Attachment } from "./attachment";
import type { Files, Whereabouts } from "./Files";

const ASK_GAP_MAX_MILLIS = 15_000;

/** How far the file of the user's own message has come. Undefined if the host cannot say. */
export function useWhereabouts(
  files: Files,
  file: Attachment | undefined,
  eventId: string,
): Whereabouts | undefined {
  const unsent = file && files.unsent.value.get(file.hash);
  const [told, setTold] = useState<Delivery>();
  useEffect(() => {
    if (file && unsent) files.seenIn(file, eventId).catch(() => {});
    let stopped = !file || unsent !== undefined;
    void (async () => {
      for (let tries = 1; !stopped; tries++) {
        const delivery = await files.deliveryOf(eventId).catch(() => undefined);
        if (delivery) setTold(delivery);
        if (delivery === "reached_home") return;
        await pause(Math.min(ASK_GAP_MAX_MILLIS, 500 * tries));
      }
    })();
    return () => void (stopped = true);
  }, [file?.hash, !unsent]);
  return file && (unsent ?? told);
}

/** Under the user's own file. */
export function FileMark({ session, where }: { session: Session; where: Whereabouts }) {
  const hasLeft = where === "left_this_device" || where === "reached_home";
  return (
    <p class={hasLeft ? "file-mark" : "file-mark stuck"}>
      <Icon name={hasLeft ? "check" : "warning"} size={15} />
      {typeof where === "object"
        ? sentences(t("File: only in this browser."), where.refusal)
        : where === "only_in_this_browser"
          ? t("File: only in this browser")
          : t("File: {place}", { place: afterColon(whereItIs(where, session)) })}
    </p>
  );
}
