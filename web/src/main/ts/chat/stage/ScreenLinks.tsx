import { sha256 } from "@noble/hashes/sha2.js";
import { bytesToHex, randomBytes, utf8ToBytes } from "@noble/hashes/utils.js";
import { useSignal } from "@preact/signals";
import { dotted, t } from "../../common/i18n";
import type { RoomEvent } from "../model/events";
import { mayPin } from "../model/pins";
import { isAnnouncements, type Room } from "../model/Room";
import type { Talk } from "../programme/talks";
import { hexOf } from "../roaming/intents";
import { venueSetting } from "../rooms/order";
import { ActionButton } from "../ui/ActionButton";
import { Dialog } from "../ui/Dialog";
import { onceCaughtUp, reasonOf } from "../ui/FormDialog";
import { briefTime } from "../ui/words";
import { putSetting, SCREEN_PREFIX } from "./settings";

/** Few enough to be typed at a computer that has no internet. They guard only what is projected. */
const SECRET_BYTES = 8;
/** In a room's own links, in place of a hall's name. */
const WHOLE_ROOM = "room";

/** The room whose settings hold the links, if the user may make one: a hall's are the announcements'. */
export function issuerOfLinks(room: Room, talk?: Talk): Room | undefined {
  const issuer = talk ? room.session.rooms.value.find(isAnnouncements) : room;
  return issuer?.state.joinRule.value === "public" && mayPin(issuer) ? issuer : undefined;
}

/** Everyone can read the setting, so it has only the link's digest. */
const keyOf = (link: string) => SCREEN_PREFIX + bytesToHex(sha256(utf8ToBytes(link))).slice(0, 32);

export function ScreenLinks(props: { issuer: Room; hall?: string; onClose(): void }) {
  const { issuer, hall, onClose } = props;
  const [made, problem] = [useSignal(""), useSignal("")];
  const shows = hall ?? WHOLE_ROOM;
  const links = (issuer.state.settingsUnder(SCREEN_PREFIX) as RoomEvent[]).filter(
    ({ content }) => content.value === shows,
  );
  const put = async (key: string, value: string) => {
    problem.value = await onceCaughtUp(() => putSetting(issuer, key, value)).then(
      () => "",
      reasonOf,
    );
  };
  const make = () => {
    const secret = bytesToHex(randomBytes(SECRET_BYTES)).match(/.{4}/g)!.join("-");
    made.value = hall ? secret : `${hexOf(issuer.id)}.${secret}`;
    return put(keyOf(made.value), shows);
  };
  const address = venueSetting(issuer.session, "address") ?? location.origin;
  const href = `${address}/screen#${made.value}`;
  return (
    <Dialog title={hall ? t("The screen in {hall}", { hall }) : t("Screen")} onClose={onClose}>
      <p>
        {t(
          "Open a link on the computer at the projector. It needs no badge, and shows only what a chair has approved, and urgent announcements.",
        )}
      </p>
      {problem.value && (
        <p class="problem" role="alert">
          {problem.value}
        </p>
      )}
      <ul class="rows">
        {links.map(({ state_key, sender, origin_server_ts }) => (
          <li key={state_key} class="stage-part">
            {state_key === keyOf(made.value) ? (
              <>
                <a href={href} dir="ltr" target="_blank" rel="noopener">
                  {href}
                </a>
                <p class="quiet">{t("Copy it now. It is not shown again.")}</p>
              </>
            ) : (
              <p>{dotted(issuer.state.nameOf(sender), briefTime(origin_server_ts))}</p>
            )}
            <ActionButton class="pill" act={() => put(state_key!, "")}>
              {t("Withdraw")}
            </ActionButton>
          </li>
        ))}
      </ul>
      <div class="sheet-buttons">
        <ActionButton class="primary" act={make}>
          {t("Make a link")}
        </ActionButton>
      </div>
    </Dialog>
  );
}
