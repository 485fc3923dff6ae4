import { type Overview, type Span, SPANS } from "./overview";
import { Plot } from "./Plot";
import { count, duration, rate, wait } from "./units";

interface Props {
  overview: Overview;
  span: Span;
  setSpan(span: Span): void;
}

/** A young node's history is stretched to fill the plots, but no further than this. */
const SHORTEST_MILLIS = 180_000;

export function Plots({ overview, span, setSpan }: Props) {
  const atHome = overview.role === "home";
  const { points, at, started_at, span_ms, step_ms } = overview;
  const over = {
    points,
    stepMillis: step_ms,
    to: at,
    from: at - Math.min(span_ms, Math.max(at - started_at, SHORTEST_MILLIS)),
  };
  return (
    <section aria-labelledby="history">
      <div class="heading">
        <h2 id="history">History</h2>
        <div class="spans" role="group" aria-label="How far back">
          {(Object.keys(SPANS) as Span[]).map((each) => (
            <button key={each} aria-pressed={each === span} onClick={() => setSpan(each)}>
              {SPANS[each]}
            </button>
          ))}
        </div>
      </div>
      <div class="plots">
        <Plot
          {...over}
          title={atHome ? "Gateways" : "Home server"}
          note={atHome ? "How many are connected." : "Whether this node has a stream to it."}
          unit={atHome ? count : (value) => (value ? "yes" : "no")}
          least={atHome ? overview.gateways.length : 1}
          series={{ Connected: (p) => (atHome ? p.gateways_connected : Number(p.online)) }}
        />
        <Plot
          {...over}
          title="Who is here"
          note="A node counts for two minutes after it was last heard, a hosted person for six."
          unit={count}
          series={{ Neighbours: (p) => p.neighbours, "Hosted here": (p) => p.guests }}
        />
        <Plot
          {...over}
          title="Backlog"
          note={
            atHome
              ? "Events known to be lacking, and those made here that no other node holds."
              : "Events known to be lacking; messages that came while the home server was out of reach; events made here that it has not confirmed."
          }
          unit={count}
          series={{
            Missing: (p) => p.events_missing,
            ...(atHome ? {} : { "Since the cut": (p) => p.messages_since_cut }),
            "Made here": (p) => (atHome ? p.only_here : p.not_at_home),
          }}
        />
        <Plot
          {...over}
          title="Airtime"
          note="Bytes sent and heard. A radio's speed is not known, so this is no share of it."
          unit={rate}
          least={100}
          series={{ Radio: (p) => p.radio_rate, Internet: (p) => p.internet_rate }}
        />
        <Plot
          {...over}
          title="Waits"
          note="From the sender's clock to arrival here, rounded up. Wrong clocks spoil it."
          unit={wait}
          least={100}
          series={{ "Half within": (p) => p.wait_p50, "90% within": (p) => p.wait_p90 }}
        />
        <Plot
          {...over}
          title="Storing"
          note="Checking new events and syncing them to the disk, rounded up."
          unit={duration}
          least={10}
          series={{ "90% within": (p) => p.commit_p90 }}
        />
      </div>
    </section>
  );
}
