import { signal, useSignal } from "@preact/signals";
import type { VNode } from "preact";
import { Badge } from "../chat/entry/Badge";
import { ScanStep } from "../chat/entry/ScanStep";
import { advice } from "../chat/entry/signIn";
import { AskToErase } from "../chat/staff/ErasePerson";
import { Dialog } from "../chat/ui/Dialog";
import { FormDialog, mustShow } from "../chat/ui/FormDialog";
import { Refusal } from "../common/api";
import { change, type Holder, type Issued, issued, type Person, state, unlock } from "./desk";

export const dialog = signal<VNode>();

const close = () => void (dialog.value = undefined);

/** It stays until a badge has come, so a repeat after a lost answer gets the same badge. */
let request = Math.random();

async function issue(body: object) {
  issued.value = await change<Issued>("issue", { ...body, request });
  request = Math.random();
}

export function WalkIn({ typed }: { typed: string }) {
  const isEmail = typed.includes("@");
  const hasNamesake = useSignal(false);
  async function admit({ name, email, namesake }: Record<string, string>) {
    try {
      await issue({
        name: mustShow(name, "The name needs something that can be seen."),
        email,
        namesake: Boolean(namesake),
      });
    } catch (failure) {
      hasNamesake.value = failure instanceof Refusal && failure.errcode === "CHAT.HARBOR_NAMESAKE";
      throw failure;
    }
  }
  return (
    <FormDialog title="A new badge" verb="Make the badge" onClose={close} onSubmit={admit}>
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
      {hasNamesake.value && (
        <label class="choice">
          <input type="checkbox" name="namesake" /> This is someone else with the same name
        </label>
      )}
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

export function Retire({ holder }: { holder: Holder & Partial<Person> }) {
  const { badge, name, replaced_by } = holder;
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
        This badge of <bdi>{name}</bdi> stops working for good. What it has written so far stays.
      </p>
      {replaced_by && (
        <p>
          Badge u{replaced_by} gets its rights as a moderator, and its bans unless it was stolen. A
          ban from the venue is not handed on to a badge that is in use.
        </p>
      )}
      {holder.can_be_disowned && (
        <p>If a desk gave it to the wrong person, cancel this and choose Take back.</p>
      )}
      <Reasons />
    </FormDialog>
  );
}

export function TakeBack({ person: { badge, name } }: { person: Person }) {
  return (
    <FormDialog
      title={`Did the wrong person get u${badge}?`}
      verb="Take it back"
      danger
      onClose={close}
      onSubmit={() => change("disown", { badge })}
    >
      <p>
        It stops working, and no longer counts as a badge of <bdi>{name}</bdi>, who gets none of its
        bans and is not erased with it. This cannot be undone.
      </p>
    </FormDialog>
  );
}

export function Erase({ person: { badge, badges, name } }: { person: Person }) {
  return (
    <AskToErase
      badge={`u${badge}`}
      name={badges.length > 1 ? `${name}, under the badges u${badges.join(" and u")}` : name}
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
