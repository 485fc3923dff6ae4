import { useEffect } from "preact/hooks";
import { t } from "../../common/i18n";
import type { Room } from "../model/Room";
import { Dialog } from "../ui/Dialog";
import { aboutEncryption } from "./Privacy";

export function WhoCanRead({ room, onClose }: { room: Room; onClose(): void }) {
  const devices = room.readers.devices.value;
  useEffect(() => void room.state.roll.loadAll(), []);
  return (
    <Dialog title={t("Who can read")} onClose={onClose}>
      <p>{aboutEncryption(true)}</p>
      <ul class="reading-devices" aria-label={t("Devices")} tabIndex={0}>
        {devices.map(({ user, fingerprint, mayBeHosted }) => (
          <li key={user + fingerprint}>
            <bdi>{room.state.nameOf(user)}</bdi>{" "}
            <code dir="ltr">{fingerprint.replace(/.{4}\B/g, "$& ")}</code>
            {mayBeHosted && (
              <p class="quiet">
                {t(
                  "Another Matrix app, whose gateway holds this key and can read along. Or a browser that signed in with an older Harbor.",
                )}
              </p>
            )}
          </li>
        ))}
      </ul>
      <p class="quiet">
        {t(
          "Each line is one device. Every sign-in with a badge makes a new one, which cannot read earlier messages.",
        )}
      </p>
    </Dialog>
  );
}
