import encodeQR from "qr";
import { useErrorBoundary, useLayoutEffect, useMemo, useRef } from "preact/hooks";
import { clockOf } from "../chat/programme/talks";
import { resultInWords } from "../chat/stage/resultInWords";
import { dotted, numeral, t } from "../common/i18n";
import type { View } from "./view";
import type { Watcher } from "./Watcher";

const SCALE_MIN = 0.1;
const SHRINKING = 0.94;

/** Nobody can scroll a hall's screen, so the type shrinks until all is on it. */
function fit(screen: HTMLElement) {
  for (let scale = 1; scale >= SCALE_MIN; scale *= SHRINKING) {
    screen.style.setProperty("--scale", String(scale));
    if (screen.scrollHeight <= screen.clientHeight) return;
  }
}

function remarkOn(state: Watcher["state"]["value"]): string | undefined {
  if (state === "withdrawn") return t("This link has been withdrawn.");
  if (state === "unknown") return t("This link is not known here. Check that it is whole.");
  return state === "cut" ? t("Not connected just now") : undefined;
}

export function Screen({ watcher }: { watcher: Watcher }) {
  const [view, remark] = [watcher.view.value, remarkOn(watcher.state.value)];
  const screen = useRef<HTMLElement>(null);
  const refit = () => fit(screen.current!);
  useLayoutEffect(refit, [JSON.stringify(view), remark]);
  useLayoutEffect(() => addEventListener("resize", refit), []);
  return (
    <main
      class="screen"
      ref={screen}
      onDblClick={() => document.documentElement.requestFullscreen?.().catch(() => {})}
    >
      {view?.urgent.map(({ pin, body }) => (
        <div key={pin + body} class="alarm" role="alert">
          <strong>{t("Urgent")}</strong>
          <p dir="auto">{body}</p>
        </div>
      ))}
      {view && <GuardedStage view={view} host={watcher.host.value} />}
      {remark && <p role="status">{remark}</p>}
    </main>
  );
}

/** A stage that cannot be drawn must not take the alarms with it. */
function GuardedStage(props: { view: View; host: string }) {
  const failed = useRef<View | undefined>(undefined);
  useErrorBoundary(() => void (failed.current = props.view));
  return failed.current === props.view ? null : <Stage {...props} />;
}

function Stage({ view, host }: { view: View; host: string }) {
  const { hall, title, people, starts, room_id, talk = "room", poll, questions = [] } = view;
  const link = room_id && `${view.address || host}/#/room/${room_id}/stage/${talk}`;
  return (
    <div class="stage">
      <div class="programme">
        <header>
          <h1 dir="auto">{title ?? hall}</h1>
          <p class="quiet">
            {title
              ? dotted(starts && t("Next, at {time}", { time: clockOf(starts) }), people, hall)
              : hall && t("No more talks in this hall")}
          </p>
        </header>
        <div class="parts">
          {poll && <Bars poll={poll} />}
          {questions.length > 0 && (
            <ol aria-label={t("Questions")}>
              {questions.map(({ event_id, status, text, name, votes }) => (
                <li key={event_id} class={status}>
                  <p dir="auto">{text}</p>
                  <small>
                    {dotted(status === "up" && t("Being answered"), name, `👍 ${numeral(votes)}`)}
                  </small>
                </li>
              ))}
            </ol>
          )}
        </div>
      </div>
      {link && <Code link={link} />}
    </div>
  );
}

function Bars({ poll }: { poll: NonNullable<View["poll"]> }) {
  const { question, choices, counts, voters } = poll;
  return (
    <section aria-label={t("Poll")}>
      <h2 dir="auto">{question}</h2>
      {choices.map((words, i) => (
        <div class="bar" style={{ "--share": `${(100 * (counts?.[i] ?? 0)) / (voters || 1)}%` }}>
          <bdi>{words}</bdi> {counts && <b>{numeral(counts[i]!)}</b>}
        </div>
      ))}
      <p class={poll.drift === "none" ? "quiet" : "drift"}>{resultInWords(poll, poll)}</p>
    </section>
  );
}

function Code({ link }: { link: string }) {
  const svg = useMemo(() => encodeQR(link, "svg", { border: 3, ecc: "low" }), [link]);
  return (
    <aside>
      <img alt={t("QR code for this room")} src={`data:image/svg+xml,${encodeURIComponent(svg)}`} />
      <p>{t("Scan to ask and to vote")}</p>
    </aside>
  );
}
