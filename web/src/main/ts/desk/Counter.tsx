import { useSignal } from "@preact/signals";
import { useEffect, useState } from "preact/hooks";
import { SearchBox } from "../chat/ui/SearchBox";
import { counted } from "../common/counted";
import { ask, change, changes, close, issued, type Person, type State, trouble } from "./desk";
import { dialog, Erase, Replace, Retire, TakeBack, Unlock, WalkIn } from "./dialogs";
import { NewBadge } from "./NewBadge";

const STANDINGS = {
  unused: "Not used yet",
  in_use: "In use",
  revoked: "No longer works",
  banned: "Banned from the venue",
};

export function Counter({ state }: { state: State }) {
  const term = useSignal("");
  if (issued.value) return <NewBadge badge={issued.value} />;
  const mayRetire = state.organiser !== null && !state.cut_off;
  const problem = trouble.value || state.obstacle;
  return (
    <>
      <header>
        <div class="lines">
          <h1 dir="auto">{state.venue}</h1>
          <p class="quiet">Desk · {counted(state.left, "badge")} left</p>
        </div>
        {state.organiser === null && (
          <button onClick={() => (dialog.value = <Unlock />)}>Organiser</button>
        )}
        <button onClick={close}>Sign out</button>
      </header>
      <main>
        {problem && (
          <p class="problem" role="alert">
            {problem}
          </p>
        )}
        {state.organiser !== null && (
          <p class="notice" role="status">
            <span>
              Signing as <bdi>{state.organiser}</bdi>, until five minutes pass unused.{" "}
              {state.cut_off
                ? "Nothing can be retired until you connect this desk to another server."
                : !state.caught_up && "Nothing can be retired until this desk has caught up."}
            </span>
            <button onClick={() => change("lock").catch(close)}>Lock</button>
          </p>
        )}
        <div class="tools">
          <SearchBox label="Name, email or badge" term={term} focused />
          <button class="primary" onClick={() => (dialog.value = <WalkIn typed={term.value} />)}>
            New badge
          </button>
        </div>
        <Results term={term.value} mayRetire={mayRetire} />
        {state.pending.length > 0 && <Pending badges={state.pending} mayRetire={mayRetire} />}
        {dialog.value}
      </main>
    </>
  );
}

function Results({ term, mayRetire }: { term: string; mayRetire: boolean }) {
  const [found, setFound] = useState<{ people: Person[]; limited: boolean }>();
  useEffect(() => {
    if (!term.trim()) return setFound(undefined);
    let isWanted = true;
    void ask<typeof found>("find", { term })
      .catch(() => undefined)
      .then((answer) => isWanted && setFound(answer));
    return () => void (isWanted = false);
  }, [term, changes.value, trouble.value]);
  if (!found)
    return <p class="quiet hint">Find someone to see where their badge is, or to replace it.</p>;
  return (
    <section aria-label="People">
      <ul class="rows">
        {found.people.map((each) => (
          <Row key={each.badge} person={each} mayRetire={mayRetire} />
        ))}
      </ul>
      <p class="quiet hint" role="status">
        {found.limited
          ? "There are more. Type more of the name."
          : found.people.length === 0 && "Nobody was found."}
      </p>
    </section>
  );
}

function Row({ person, mayRetire }: { person: Person; mayRetire: boolean }) {
  const { badge, name, email, organiser, sheet, standing, replaced_by, impostors } = person;
  const works = standing === "unused" || standing === "in_use";
  const facts = [
    `u${badge}`,
    organiser && "Organiser",
    sheet && `Sheet ${sheet}`,
    STANDINGS[standing],
    impostors && "Went to the wrong person",
    replaced_by && `Replaced by u${replaced_by}`,
  ];
  return (
    <li class="card person">
      <div class="lines">
        <strong>
          <bdi>{name}</bdi>
        </strong>
        <span class="quiet">
          <bdi>{email}</bdi>
        </span>
        <span class={works ? "quiet" : "ended"}>{facts.filter(Boolean).join(" · ")}</span>
      </div>
      {!organiser && (
        <div class="deeds">
          {!replaced_by && !impostors && standing !== "banned" && (
            <button onClick={() => (dialog.value = <Replace person={person} />)}>Replace</button>
          )}
          {mayRetire && works && !replaced_by && (
            <button onClick={() => (dialog.value = <Retire holder={person} />)}>Revoke</button>
          )}
          {mayRetire && person.can_be_disowned && (
            <button onClick={() => (dialog.value = <TakeBack person={person} />)}>Take back</button>
          )}
          {mayRetire && (
            <button onClick={() => (dialog.value = <Erase person={person} />)}>Erase</button>
          )}
        </div>
      )}
    </li>
  );
}

function Pending({ badges, mayRetire }: { badges: State["pending"]; mayRetire: boolean }) {
  return (
    <section aria-labelledby="pending">
      <h2 id="pending">Waiting for an organiser</h2>
      <p class="quiet">
        These badges were replaced. Retiring one ends it, and hands on its bans and rights.
      </p>
      <ul class="rows">
        {badges.map((holder) => (
          <li key={holder.badge} class="card person">
            <div class="lines">
              <strong>
                <bdi>{holder.name}</bdi>
              </strong>
              <span class="quiet">
                u{holder.badge} · Replaced by u{holder.replaced_by} ·{" "}
                {holder.works ? "Still works" : STANDINGS.revoked}
              </span>
              {holder.closed_rooms.length > 0 && mayRetire && (
                <span class="ended">
                  Only a moderator who is in a closed room can ban u{holder.replaced_by} there:{" "}
                  <bdi>{holder.closed_rooms.join(", ")}</bdi>
                </span>
              )}
            </div>
            {mayRetire && (
              <button onClick={() => (dialog.value = <Retire holder={holder} />)}>Retire</button>
            )}
          </li>
        ))}
      </ul>
    </section>
  );
}
