import encodeQR from "qr";
import { android } from "../../common/android";
import { t } from "../../common/i18n";
import type { Room } from "../model/Room";
import { Dialog } from "../ui/Dialog";
import { hrefOf } from "../ui/route";
import { venueSetting } from "./order";

/** Where a stranger's browser finds the room. A phone's own address would be of no use to one. */
export function linkTo({ id, session, state }: Room): string | undefined {
  const address = venueSetting(session, "address") ?? (session.hosted.value && location.origin);
  return address && state.joinRule.value === "public"
    ? `${address}/${hrefOf("room", id)}`
    : undefined;
}

/** A QR code that leads to the room, to show on a screen or to print. */
export function DoorSign({ room, onClose }: { room: Room; onClose(): void }) {
  const svg = encodeQR(linkTo(room) ?? "", "svg", { border: 4 });
  return (
    <Dialog title={t("Sign for the door")} onClose={onClose}>
      <div class="door-sign">
        <h3 dir="auto">{room.state.name.value}</h3>
        <img
          alt={t("QR code for this room")}
          src={`data:image/svg+xml,${encodeURIComponent(svg)}`}
        />
        <p>{t("Scan it to join this room’s chat.")}</p>
      </div>
      {!android && (
        <div class="sheet-buttons">
          <button type="button" class="primary" onClick={() => print()}>
            {t("Print")}
          </button>
        </div>
      )}
    </Dialog>
  );
}
