import { isUp } from "./Gateways";
import type { Overview } from "./overview";
import { bytes, count, lasting, rate, wait } from "./units";

/** The present, at a glance. */
export function Figures({ overview: now }: { overview: Overview }) {
  const atHome = now.role === "home";
  const isServer = atHome || now.role === "gateway";
  return (
    <dl class="figures">
      {isServer && (
        <Figure
          name="Gateways"
          value={`${now.gateways.filter((each) => isUp(now, each)).length} of ${now.gateways.length}`}
          note={atHome ? "connected" : "in reach"}
        />
      )}
      {isServer && (
        <Figure
          name="Badges in use"
          value={count(now.people)}
          note={`in the venue; ${count(now.people_active)} wrote in the last 15 minutes`}
        />
      )}
      {!atHome && now.links.some(({ name }) => name === "internet") && (
        <Figure
          name="Home server"
          value={now.online ? "Connected" : "Cut off"}
          note={lasting(now.online_changed_at, now.at)}
        />
      )}
      {!atHome && (
        <Figure name="Neighbours" value={count(now.neighbours)} note="nodes heard lately" />
      )}
      <Figure
        name="Hosted here"
        value={count(now.guests)}
        note={`${count(now.connections)} of ${count(now.connections_max)} connections`}
      />
      <Figure
        name="Wait"
        value={now.wait_p90 === null ? "–" : wait(now.wait_p90)}
        note={
          now.wait_p90 === null
            ? "no message came in the last minute"
            : "or less, for 9 in 10 recent messages"
        }
      />
      <Figure
        name="Missing here"
        value={count(now.events_missing)}
        note={`${count(now.events_held)} events held`}
      />
      {now.online ? (
        <Figure
          name="Under way"
          value={count(Math.max(now.only_here, now.not_at_home))}
          note="events made on this node"
        />
      ) : (
        <Figure
          name="Since the cut"
          value={count(now.messages_since_cut)}
          note="messages kept for the home server"
        />
      )}
      {now.links.some(({ name }) => name !== "internet") ? (
        <Figure
          name="Airtime"
          value={rate(now.radio_rate)}
          note={`and ${rate(now.internet_rate)} by internet`}
        />
      ) : (
        <Figure name="Traffic" value={rate(now.internet_rate)} note="by internet" />
      )}
      <Figure
        name="Storage"
        value={bytes(now.storage_used)}
        note={now.storage_free === null ? "in PostgreSQL" : `${bytes(now.storage_free)} free`}
      />
    </dl>
  );
}

function Figure({ name, value, note }: { name: string; value: string; note: string }) {
  return (
    <div class="card">
      <dt>{name}</dt>
      <dd class="value">{value}</dd>
      <dd class="quiet">{note}</dd>
    </div>
  );
}
