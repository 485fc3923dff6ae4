import { counted } from "../common/counted";
import type { Gateway, Overview, Report } from "./overview";
import { count, lasting, wait } from "./units";

/** A gateway learns of those that it does not hear by way of the home server. */
export const isUp = ({ role }: Overview, { connected, report }: Gateway) =>
  connected || (role !== "home" && report !== undefined);

/** Every gateway that should be there. Those that are cut off come first. */
export function Gateways({ overview }: { overview: Overview }) {
  const sorted = [...overview.gateways].sort(
    (a, b) => Number(isUp(overview, a)) - Number(isUp(overview, b)),
  );
  return (
    <section aria-labelledby="gateways">
      <h2 id="gateways">Gateways</h2>
      <ul class="gateways">
        {sorted.map((each) => (
          <Card key={each.user} gateway={each} overview={overview} />
        ))}
      </ul>
    </section>
  );
}

function Card({ gateway, overview }: { gateway: Gateway; overview: Overview }) {
  const { name, since, report } = gateway;
  const up = isUp(overview, gateway);
  return (
    <li class={up ? "card connected" : "card cut"}>
      <strong dir="auto">{name}</strong>
      {overview.role !== "home" ? (
        <span>{up ? "In reach" : "Not heard from here"}</span>
      ) : since === null ? (
        <span>Never connected</span>
      ) : (
        <>
          <span>{up ? "Connected" : "Cut off"}</span>{" "}
          <span class="quiet">{lasting(since, overview.at)}</span>
        </>
      )}
      {up && report && (
        <>
          <p>
            {count(report.browsers)} in browsers, {counted(report.phones, "phone")}
          </p>
          <p>{lagOf(report)}</p>
          <p class="quiet">{report.version}</p>
        </>
      )}
    </li>
  );
}

function lagOf({ events_missing, wait_p90 }: Report): string {
  if (events_missing > 0) return `${counted(events_missing, "event")} behind`;
  return wait_p90 === null
    ? "Nothing known to be missing"
    : `Messages come within ${wait(wait_p90)}`;
}
