import { signal } from "@preact/signals";
import type { FunctionComponent } from "preact";
import { t } from "../../common/i18n";
import { loadLaterWords } from "../../common/language";
import { pause } from "../model/requests";
import { Dialog } from "../ui/Dialog";
import { Bar } from "../ui/Pane";
import type * as All from "./screens";

type Screens = typeof All;

// The build puts the file's hash in its name, so that no page runs the halves of two releases.
const FILE = "/screens-HASH.js";
const RETRY_MILLIS = 3_000;
const notLoaded = () =>
  t("This screen has not been loaded yet. It shows once Harbor can be reached.");

const screens = signal<Screens>();
const hasFailed = signal(false);

/** At once, and not when a screen is opened, since the host may be gone by then. */
export async function loadLaterScreens() {
  for (let failures = 0, hasWords = false; !screens.value; failures++) {
    try {
      if (!hasWords) await loadLaterWords();
      hasWords = true;
      // A browser remembers that an import has failed, so each try has another address.
      screens.value = await import(failures ? `${FILE}?${failures}` : FILE);
    } catch {
      hasFailed.value = true;
      await pause(RETRY_MILLIS);
    }
  }
}

/** One that `isOptional` is a part of another screen, and leaves no trace until it has come. */
function later<Name extends keyof Screens>(name: Name, { isOptional = false } = {}): Screens[Name] {
  return ((props: { onClose?(): void }) => {
    const Screen = screens.value?.[name] as FunctionComponent<typeof props> | undefined;
    if (Screen) return <Screen {...props} />;
    if (isOptional || !hasFailed.value) return null;
    return props.onClose ? (
      <Dialog title={t("Loading…")} onClose={props.onClose}>
        <p>{notLoaded()}</p>
      </Dialog>
    ) : (
      <section class="pane">
        <Bar>
          <h1>{t("Loading…")}</h1>
        </Bar>
        <p class="footnote">{notLoaded()}</p>
      </section>
    );
  }) as Screens[Name];
}

export const DeleteDialog = later("DeleteDialog");
export const MemberCard = later("MemberCard");
export const MessageMenu = later("MessageMenu");
export const NewPoll = later("NewPoll");
export const NewRoom = later("NewRoom");
export const Notices = later("Notices", { isOptional: true });
export const People = later("People");
export const Programme = later("Programme");
export const ReportDialog = later("ReportDialog");
export const Reports = later("Reports");
export const RestorableNote = later("RestorableNote", { isOptional: true });
export const RoomDetails = later("RoomDetails");
export const Search = later("Search");
export const SendFile = later("SendFile");
export const Settings = later("Settings");
export const StagePane = later("StagePane");
export const UrgentForm = later("UrgentForm");
export const UrgentReach = later("UrgentReach", { isOptional: true });
export const VenueBan = later("VenueBan");
export const WhoCanRead = later("WhoCanRead");
