import { Figures } from "./Figures";
import { Findings } from "./Findings";
import { Gateways } from "./Gateways";
import { Links } from "./Links";
import type { Overview, Span } from "./overview";
import { Plots } from "./Plots";
import { lasting } from "./units";
import type { Watch } from "./useOverview";

interface Props {
  watch: Watch;
  span: Span;
  setSpan(span: Span): void;
  signOut(): void;
}

const ROLES = { home: "Home server", gateway: "Gateway", attendee: "Phone", organiser: "Phone" };

export function Dashboard({ watch, span, setSpan, signOut }: Props) {
  const { overview, trouble } = watch;
  return (
    <>
      <header>
        <div>
          <h1>{overview?.name ?? "Harbor status"}</h1>
          {overview && <p class="quiet">{describe(overview)}</p>}
        </div>
        <button onClick={signOut}>Sign out</button>
      </header>
      <main>
        <Findings watch={watch} />
        {overview && (
          <div class={trouble ? "board stale" : "board"}>
            <Figures overview={overview} />
            {overview.gateways.length > 0 && <Gateways overview={overview} />}
            <Plots overview={overview} span={span} setSpan={setSpan} />
            {overview.links.length > 0 && <Links links={overview.links} />}
            {!overview.frames_sealed && (
              <p class="quiet">
                This venue’s badges have no key for its frames, so anyone in range can read its
                public rooms. A new venue has one.
              </p>
            )}
          </div>
        )}
      </main>
    </>
  );
}

function describe({ role, version, started_at, at }: Overview): string {
  return `${[ROLES[role], version].filter(Boolean).join(" ")}, running ${lasting(started_at, at)}`;
}
