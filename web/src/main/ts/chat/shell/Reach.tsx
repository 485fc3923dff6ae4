import { useComputed, useSignal } from "@preact/signals";
import type { ComponentChildren } from "preact";
import { useRef } from "preact/hooks";
import { t } from "../../common/i18n";
import { nodeOf } from "../conversation/DeliveryMark";
import { keepsNothing } from "../entry/storage";
import type { Status } from "../model/events";
import type { Session } from "../model/Session";
import { isDatabaseLost } from "../model/Table";
import { unsentIn } from "../rooms/counts";
import { Dialog } from "../ui/Dialog";
import { FormDialog } from "../ui/FormDialog";
import { Icon, type IconName } from "../ui/Icon";
import { loadAnew } from "../ui/route";
import { Remedies } from "./Remedies";
import { isCutOff, sightsIn, type Sight } from "./sights";

/** The line that is always there: who is in reach, and what is still on its way. */
export function Reach({ session }: { session: Session }) {
  const explaining = useSignal(false);
  const resending = useSignal(false);
  const isHeldUp = session.outbox.delayed.value.size > 0 && session.outbox.entries.value.length > 0;
  const unsent = useComputed(() =>
    session.rooms.value.reduce((sum, room) => sum + unsentIn(room), 0),
  ).value;
  const status = session.connection.value === "live" ? session.status.value : undefined;
  const otherGuests = Math.max(0, (session.hosts?.current.value?.users ?? 0) - 1);
  const waiting = session.hosts?.signer.uploader.waiting.value.size ?? 0;
  const sights = status ? sightsIn(status, otherGuests) : [];
  const cutOff = !status || isCutOff(status);
  const catchingUp = status?.catching_up && !cutOff;
  return (
    <aside class="reach" aria-label={t("In reach")}>
      {status && (
        <div class="reach-line">
          <button type="button" class="sights" onClick={() => (explaining.value = true)}>
            {sights.map(({ icon, present, brief }, i) => (
              <span key={icon} class={present ? "present" : ""}>
                <Icon name={icon} size={15} struck={!present} />
                <span class={catchingUp && i > 0 ? "unseen" : ""}>{brief} </span>
              </span>
            ))}
          </button>
          {catchingUp && <CatchUp status={status} />}
        </div>
      )}
      <div role="status">
        {session.connection.value === "connecting" && (
          <Note icon="clock" text={t("Connecting…")} calm />
        )}
        {session.connection.value === "lost" && <Note icon="warning" text={lostText(session)} />}
        <Remedies session={session} />
        {status?.needs_upgrade && <Note icon="warning" text={upgradeText(session)} />}
        {status?.storage_full && (
          <Note icon="warning" text={t("Storage is full: nothing new is saved")} />
        )}
        {isDatabaseLost.value && (
          <Note icon="warning" text={t("This browser has lost its storage: nothing can be sent")}>
            <button type="button" onClick={loadAnew}>
              {t("Reload")}
            </button>
          </Note>
        )}
        {keepsNothing && (
          <Note
            icon="warning"
            text={t(
              "This browser blocks site data: closing the page signs you out and loses what is not sent",
            )}
          />
        )}
        {waiting > 0 && (
          <Note
            icon="clock"
            text={t(
              "{count, plural, one {# message} other {# messages}} of yours will show once earlier ones arrive",
              { count: waiting },
            )}
          >
            <button type="button" onClick={() => (resending.value = true)}>
              {t("Send again")}
            </button>
          </Note>
        )}
        {/* No page can tell whether its window is a private one. */}
        {isHeldUp && session.hosted.value && !keepsNothing && (
          <Note icon="warning" text={t("Closing a private window loses unsent messages")} calm />
        )}
        {/* With company, each message is unsent for a moment, and this would flicker. */}
        {unsent > 0 && cutOff && (
          <Note
            icon="phone"
            text={t("{count, plural, one {# message} other {# messages}} not passed on yet", {
              count: unsent,
            })}
          />
        )}
        <span class="unseen">
          {sights.filter((sight) => sight.icon === "globe").map((sight) => sight.brief)}
        </span>
      </div>
      {explaining.value && (
        <Explanation sights={sights} onClose={() => (explaining.value = false)} />
      )}
      {resending.value && (
        <FormDialog
          title={t("Send what waits again?")}
          verb={t("Send again")}
          onSubmit={() => session.hosts?.sendAgain()}
          onClose={() => (resending.value = false)}
        >
          <p>
            {t(
              "Your messages mostly show by themselves once the halls are in touch again. If they do not, this sends a copy of each, in its old place. Wherever the first has been shown, it is deleted.",
            )}
          </p>
          <p>
            {t(
              "A reply loses its quote if that is not here. A ban or a change to a room that waits is not sent again: do it anew.",
            )}
          </p>
        </FormDialog>
      )}
    </aside>
  );
}

const upgradeText = (session: Session) =>
  session.hosted.value
    ? t(
        "This {node, select, server {server} other {gateway}} needs a newer Harbor, and may not show everything. Tell the organiser",
        { node: nodeOf(session) },
      )
    : t("Update Harbor: the venue has moved on, and this version may not show everything");

function lostText(session: Session): string {
  if (!session.ready.value || !session.hosted.value) return t("Cannot reach Harbor. Trying again…");
  return session.status.value?.role === "home"
    ? t("Cannot reach the home server. Trying again…")
    : t("Cannot reach the gateway. Trying again…");
}

interface NoteProps {
  icon: IconName;
  text: string;
  calm?: boolean;
  children?: ComponentChildren;
}

function Note({ icon, text, calm, children }: NoteProps) {
  return (
    <p class={calm ? "reach-note" : "reach-note alarm"}>
      <Icon name={icon} size={15} /> {text} {children}
    </p>
  );
}

/** It shares the line, since one that came and went would move the whole page each time. */
function CatchUp({ status }: { status: Status }) {
  const heldAtFirst = useRef(status.events_held).current;
  const gained = status.events_held - heldAtFirst;
  const missing = status.events_missing;
  return (
    <div class="catch-up">
      <p>
        {missing > 0
          ? t("Catching up: {count, number} left", { count: missing })
          : t("Catching up…")}
      </p>
      {missing > 0 && (
        <progress aria-label={t("Catching up")} value={gained} max={gained + missing} />
      )}
    </div>
  );
}

function Explanation({ sights, onClose }: { sights: Sight[]; onClose(): void }) {
  return (
    <Dialog title={t("Who is in reach")} onClose={onClose}>
      {sights.map(({ icon, present, brief, meaning }) => (
        <div key={icon} class={present ? "sight present" : "sight"}>
          <Icon name={icon} struck={!present} />
          <p>
            <strong>{brief}</strong>
            <span class="quiet">{meaning}</span>
          </p>
        </div>
      ))}
    </Dialog>
  );
}
