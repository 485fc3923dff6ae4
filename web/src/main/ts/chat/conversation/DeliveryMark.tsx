import { useEffect } from "preact/hooks";
import { t } from "../../common/i18n";
import type { Delivery } from "../model/events";
import type { Room } from "../model/Room";
import type { Session } from "../model/Session";
import { Icon, type IconName } from "../ui/Icon";

const ASK_EVERY_MILLIS = 5_000;

const ICONS: Record<Delivery, IconName> = {
  only_on_this_device: "warning",
  left_this_device: "check",
  reached_home: "checks",
};

/** What holds the user's messages first. Even the home server warns until another has a copy. */
export function nodeOf(session: Session): "device" | "server" | "gateway" {
  if (!session.hosted.value) return "device";
  return session.status.value?.role === "home" ? "server" : "gateway";
}

export function whereItIs(delivery: Delivery, session: Session): string {
  if (delivery === "reached_home") return t("Reached the home server");
  const node = nodeOf(session);
  return delivery === "left_this_device"
    ? t("Left this {node, select, device {device} server {server} other {gateway}}", { node })
    : t("Only on this {node, select, device {device} server {server} other {gateway}}", { node });
}

/** The good news is only an icon, unless `spelt`. The warning is always in words. */
export function DeliveryMark(props: { delivery: Delivery; room: Room; spelt: boolean }) {
  const { session, readers } = props.room;
  // A host holds the mark back for as long as the message's key is only in this browser.
  const isKeyHere = session.hosts && readers.awaited.value.length > 0;
  const words =
    isKeyHere && props.delivery === "only_on_this_device"
      ? t("Only in this browser")
      : whereItIs(props.delivery, session);
  const spelt = props.spelt || props.delivery === "only_on_this_device";
  return (
    <span class="delivery" title={words}>
      <Icon name={ICONS[props.delivery]} size={15} />
      <span class={spelt ? "" : "unseen"}>{words}</span>
    </span>
  );
}

/** On a message that was read at another host. No sync tells of one that arrives here withdrawn. */
export function AbsentMark({ room, id }: { room: Room; id: string }) {
  useEffect(() => {
    const timer = setInterval(() => room.timeline.explain(id).catch(() => {}), ASK_EVERY_MILLIS);
    return () => clearInterval(timer);
  }, [id]);
  return (
    <span class="late">
      {t("Not on this {node, select, device {device} server {server} other {gateway}} yet", {
        node: nodeOf(room.session),
      })}
    </span>
  );
}
