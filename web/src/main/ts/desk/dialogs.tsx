import { signal, useSignal } from "@preact/signals";
import type { VNode } from "preact";
import { Badge } from "../chat/entry/Badge";
import { ScanStep } from "../chat/entry/ScanStep";
import { advice } from "../chat/entry/signIn";
import { AskToErase } from "../chat/staff/ErasePerson";
import { Dialog } from "../chat/ui/Dialog";
import { FormDialog, mustShow } from "../chat/ui/FormDialog";
import { change, type Holder, type Issued, type Person, state, unlock } from "./desk";
import { issued } from "./NewBadge";

export const dialog = signal<VNode>();

const close = () => void (dialog.value = undefined);
const issue = async (body: object) => void (issued.value = await change<Issued>("issue", body));

export function WalkIn({ typed }: { typed: string }) {
  const isEmail = typed.includes("@");
  return (
    <FormDialog
      title="A new badge"
      verb="Make the badge"
      onClose={close}
      onSubmit={({ name, email }) => issue({ name: mustShow(name, "The name"), email })}
    >
      <label class="field">
        Name
        <input
          name="name"
          required
          maxLength={64}
          autocomplete="off"
          dir="auto"
          defaultValue={isEmail ? "" : typed}
        />
      </label>
      <label class="field">
        Email, if they want to give one
        <input name="email" type="email" autocomplete="off" defaultValue={isEmail ? typed : ""} />
      </label>
    </FormDialog>
  );
}

export function Replace({ person }: { person: Person }) {
  const retires = state.value?.organiser !== null && state.value?.caught_up;
  return (
    <FormDialog
      title={`Replace u${person.badge}?`}
      verb="Make the badge"
      onClose={close}
      onSubmit={({ reason }) => issue({ replaces: person.badge, reason })}
    >
      <p>
        Check that this is <bdi>{person.name}</bdi>. The new badge cannot read the old one’s private
        rooms.{" "}
        {retires
          ? "The old one stops working."
          : "The old one works until an organiser retires it."}
      </p>
      {retires && <Reasons />}
    </FormDialog>
  );
}

export function Retire({ holder: { badge, name, replaced_by } }: { holder: Holder }) {
  const verb = replaced_by ? "Retire" : "Revoke";
  return (
    <FormDialog
      title={`${verb} u${badge}?`}
      verb={`${verb} it`}
      danger
      onClose={close}
      onSubmit={({ reason }) => change("retire", { badge, reason })}
    >
      <p>
        This badge of <bdi>{name}</bdi> stops working for good. What it has written so far stays.{" "}
        {replaced_by &&
          `Badge u${replaced_by} gets its rights as a moderator, and its bans unless it was stolen. Once u${replaced_by} is in use, only the app bans it from the venue.`}
      </p>
      <Reasons />
    </FormDialog>
  );
}

export function Erase({ person: { badge, name } }: { person: Person }) {
  return (
    <AskToErase
      badge={`u${badge}`}
      name={name}
      erase={() => change("erase", { badge })}
      onClose={close}
    />
  );
}

function Reasons() {
  return (
    <div role="radiogroup" aria-label="Why">
      <label class="choice">
        <input type="radio" name="reason" value="lost" defaultChecked /> It was lost
      </label>
      <label class="choice">
        <input type="radio" name="reason" value="stolen" /> It was stolen, or used by someone else
      </label>
    </div>
  );
}

export function Unlock() {
  const [busy, problem] = [useSignal(false), useSignal<string>()];
  async function offer(text: string | Promise<string>) {
    busy.value = true;
    try {
      const badge = Badge.parse(await text);
      await unlock((key) => badge.enrol(key));
      close();
    } catch (failure) {
      problem.value = advice(failure);
    }
    busy.value = false;
  }
  return (
    <Dialog title="An organiser’s badge" onClose={close}>
      <div class="entry">
        <ScanStep
          purpose="It is needed to retire and revoke badges, and to erase people."
          busy={busy.value}
          problem={problem.value}
          onCode={offer}
          onProblem={(text) => (problem.value = text)}
        />
      </div>
    </Dialog>
  );
}
