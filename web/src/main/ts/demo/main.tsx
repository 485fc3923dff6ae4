import { render } from "preact";
import { MeshMap } from "./MeshMap";
import { Phone } from "./Phone";
import { ending, follow, problem, state, stop } from "./state";
import { Switch } from "./Switch";
import { Tour } from "./Tour";
import { Verdict } from "./Verdict";

function Demo() {
  const now = state.value;
  if (ending.value || !now) return <main class="notice">{ending.value || "Loading…"}</main>;
  const homes = Object.entries(now.homes);
  const home = now.nodes.find((node) => node.role === "home")!;
  return (
    <main class="demo">
      <div class="panel">
        <header>
          <h1>Harbor</h1>
          <button onClick={stop}>Stop</button>
          <p>Keeps a conference talking when the internet fails.</p>
        </header>
        <Tour state={now} />
        {problem.value && <p role="alert">{problem.value}</p>}
        <section class="mesh" aria-label="The mesh">
          <Verdict state={now} />
          <MeshMap state={now} />
          <p class="legend">
            Numbers count messages in all rooms. One colour, one history.{" "}
            <a href={`${home.address}/status#token=${home.token}`} target="_blank">
              Status page
            </a>
          </p>
          <div class="switches">
            <Switch name="internet" on={now.switches.internet} label="Internet" />
            <Switch name="foyer" on={now.switches.foyer} label="Bluetooth between the halls" />
            <Switch name="chatter" on={now.switches.chatter} label="Small talk" />
            {homes.map(([name, on]) => (
              <Switch name={name} on={on} label={name} />
            ))}
          </div>
          {homes.length > 0 && (
            <p class="legend">
              <a href={now.guest} target="_blank">
                Be a guest of {homes[homes.length - 1]![0]}
              </a>
              , and switch it off as you talk.
            </p>
          )}
        </section>
      </div>
      {["ana", "ben", "zoe"].map((name) => (
        <Phone first={name} state={now} />
      ))}
    </main>
  );
}

void follow();
render(<Demo />, document.body);
