import type { Overview } from "./overview";
import { lasting } from "./units";

/** Those that are cut off come first. */
export function Gateways({ overview: { gateways, at } }: { overview: Overview }) {
  const sorted = [...gateways].sort((a, b) => Number(a.connected) - Number(b.connected));
  return (
    <section aria-labelledby="gateways">
      <h2 id="gateways">Gateways</h2>
      <ul class="gateways">
        {sorted.map(({ user, name, connected, since }) => (
          <li key={user} class={connected ? "card connected" : "card cut"}>
            <strong>{name}</strong>
            {since === null ? (
              <span>Never connected</span>
            ) : (
              <>
                <span>{connected ? "Connected" : "Cut off"}</span>{" "}
                <span class="quiet">{lasting(since, at)}</span>
              </>
            )}
          </li>
        ))}
      </ul>
    </section>
  );
}
