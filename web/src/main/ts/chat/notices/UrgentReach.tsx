import { useSignal } from "@preact/signals";
import { createPortal } from "preact";
import { useEffect } from "preact/hooks";
import { sentences, t } from "../../common/i18n";
import type { Session } from "../model/Session";
import type { Announcement } from "../model/UrgentNews";
import { Dialog } from "../ui/Dialog";
import { isOwn, pathOf } from "./heed";

/** As `/reach` gives it. See docs/client-api.md. */
interface Tally {
  user_id: string;
  name: string;
  state: "holds" | "lacks" | "silent";
  pages: number;
  phones: number;
}

// Each question goes to every server, so an unopened count soon asks more rarely.
const [OFTEN_MILLIS, RARELY_MILLIS] = [4_000, 30_000];
const OFTEN_TIMES = 30;

interface Props {
  session: Session;
  announcement: Announcement;
}

/** How far an urgent announcement has come: on its sender's banner, and for any organiser who asks. */
export function UrgentReach({ session, announcement }: Props) {
  const isOpen = useSignal(false);
  const known = useSignal<Tally[]>();
  const hasFailed = useSignal(false);
  const isWanted = isOpen.value || isOwn(session, announcement);
  useEffect(() => {
    if (!isWanted) return undefined;
    let [times, isCurrent, timer] = [0, true, 0];
    const ask = async () => {
      if (!document.hidden) {
        const told = await session
          .request<{ servers: Tally[] }>("GET", pathOf(announcement, "reach"))
          .catch(() => undefined);
        if (!isCurrent) return;
        hasFailed.value = !told;
        if (told) known.value = merged(known.value ?? [], told.servers);
      }
      const isOften = ++times < OFTEN_TIMES || isOpen.value;
      timer = window.setTimeout(ask, times === 1 ? 1_000 : isOften ? OFTEN_MILLIS : RARELY_MILLIS);
    };
    void ask();
    return () => {
      isCurrent = false;
      clearTimeout(timer);
    };
  }, [isWanted, isOpen.value]);
  const tallies = known.value ?? [];
  return (
    // A screen reader would otherwise read the whole alert again at each new count.
    <div aria-live="off">
      <button type="button" class="urgent-reach" onClick={() => (isOpen.value = true)}>
        {isWanted && tallies.length > 0 ? summaryOf(tallies) : t("How far has it come?")}
      </button>
      {/* Outside the banner, whose colours and role are not the dialog's. */}
      {isOpen.value &&
        createPortal(
          <Dialog title={t("How far has it come?")} onClose={() => (isOpen.value = false)}>
            {hasFailed.value && <p class="problem">{t("Harbor cannot be reached just now.")}</p>}
            <p>
              {tallies.length > 0
                ? summaryOf(tallies)
                : t("No gateway has answered yet. Asking needs Wi-Fi or the internet.")}
            </p>
            <ul class="rows">
              {tallies.map((each) => (
                <li key={each.user_id} class="tally">
                  <strong dir="auto">{each.name}</strong>
                  <span class={each.state === "holds" ? "" : "talk-change"}>{wordsOf(each)}</span>
                </li>
              ))}
            </ul>
            <p class="quiet">
              {t(
                "A page counts once it is on a screen. Phones with only Bluetooth, pushes and other Matrix apps are not counted.",
              )}
            </p>
          </Dialog>,
          document.body,
        )}
    </div>
  );
}

/** A host that has restarted, or another, knows less than the page did. Those that lack it come first. */
function merged(known: Tally[], told: Tally[]): Tally[] {
  const all = new Map(known.map((each) => [each.user_id, each]));
  for (const each of told) {
    const before = all.get(each.user_id) ?? each;
    all.set(each.user_id, {
      ...each,
      state: before.state === "holds" ? before.state : each.state,
      pages: Math.max(before.pages, each.pages),
      phones: Math.max(before.phones, each.phones),
    });
  }
  const rankOf = ({ state }: Tally) => Number(state === "holds");
  return [...all.values()].sort((a, b) => rankOf(a) - rankOf(b) || a.name.localeCompare(b.name));
}

function summaryOf(tallies: Tally[]): string {
  const count = tallies.reduce((sum, { pages, phones }) => sum + pages + phones, 0);
  const lacking = tallies.filter(({ state }) => state !== "holds").length;
  return sentences(
    t("Shown on {count, plural, one {# device} other {# devices}}.", { count }),
    lacking > 0 &&
      t("{count, plural, one {# gateway has} other {# gateways have}} not confirmed it.", {
        count: lacking,
      }),
  );
}

function wordsOf({ state, pages, phones }: Tally): string {
  if (state === "holds")
    return t("Pages: {pages, number} · Phones: {phones, number}", { pages, phones });
  return state === "lacks" ? t("Has not had it") : t("No answer: it may not have had it");
}
