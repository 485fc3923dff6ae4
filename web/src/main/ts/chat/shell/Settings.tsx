import { useSignal } from "@preact/signals";
import { Fragment } from "preact";
import { useEffect } from "preact/hooks";
import { badgeOf } from "../model/Roll";
import type { Session } from "../model/Session";
import { android } from "../../common/android";
import { ActionButton } from "../ui/ActionButton";
import { Avatar } from "../ui/Avatar";
import { FormDialog, mustShow } from "../ui/FormDialog";
import { Icon } from "../ui/Icon";
import { counted } from "../ui/words";
import { Blocked } from "./Blocked";
import { SHORTCUTS } from "./keys";
import { interestOf, setInterest, systemPermission, type Interest } from "./notifications";
import { Bar } from "../ui/Pane";
import { canPush, pushState, renewPush } from "./webPush";
import { StockPassword } from "./StockPassword";
import { LinkWarning } from "../entry/LinkWarning";

const INTERESTS: [Interest, string][] = [
  ["everything", "Every message"],
  ["mentions", "Mentions, replies and announcements"],
  ["nothing", "Nothing but urgent announcements"],
];

export function Settings({ session, signOut }: { session: Session; signOut(): void }) {
  return (
    <section class="pane">
      <Bar>
        <h1>Settings</h1>
      </Bar>
      <div class="scroll">
        <div class="column">
          <Profile session={session} />
          <Notifications session={session} />
          <Blocked session={session} />
          <Keys />
          {!android && <StockPassword session={session} />}
          {!android && <SignOut session={session} signOut={signOut} />}
        </div>
      </div>
    </section>
  );
}

function Profile({ session }: { session: Session }) {
  const name = useSignal("");
  const editing = useSignal(false);
  const path = `/profile/${encodeURIComponent(session.user)}/displayname`;
  const load = async () => {
    name.value = (await session.request<{ displayname?: string }>("GET", path)).displayname ?? "";
  };
  useEffect(() => void load().catch(() => {}), [session.connection.value]);
  const rename = async ({ displayname }: Record<string, string>) => {
    await session.request("PUT", path, { displayname: mustShow(displayname, "A name") });
    await load();
  };
  return (
    <div class="portrait">
      <Avatar id={session.user} name={name.value} size="large" />
      <h2 dir="auto">{name.value}</h2>
      <p class="quiet">Badge {badgeOf(session.user)}</p>
      <button type="button" onClick={() => (editing.value = true)}>
        Change name
      </button>
      {editing.value && (
        <FormDialog
          title="Change name"
          verb="Save"
          onSubmit={rename}
          onClose={() => (editing.value = false)}
        >
          <label class="field">
            Your name
            <input
              name="displayname"
              defaultValue={name.value}
              maxLength={64}
              pattern=".*\S.*"
              required
            />
          </label>
          <p class="quiet">Everyone at the conference sees it, in every room.</p>
        </FormDialog>
      )}
    </div>
  );
}

function Notifications({ session }: { session: Session }) {
  const permission = useSignal(systemPermission());
  const ask = async () => {
    permission.value = await Notification.requestPermission();
    renewPush();
  };
  return (
    <fieldset class="card">
      <legend>Notify me of</legend>
      {INTERESTS.map(([interest, label]) => (
        <label key={interest} class="choice">
          <input
            type="radio"
            name="interest"
            defaultChecked={interest === interestOf(session)}
            onChange={() => {
              setInterest(session, interest);
              renewPush();
            }}
          />
          {label}
        </label>
      ))}
      {android ? null : permission.value === "default" ? (
        <ActionButton class="action" act={ask}>
          <Icon name="bell" /> Also when Harbor is in the background
        </ActionButton>
      ) : (
        permission.value !== "granted" && (
          <p class="quiet">
            This browser allows no notifications here. They appear in the app, and as a count in its
            tab.
          </p>
        )
      )}
      {session.hosts && <p class="quiet">{aboutLockedScreens()}</p>}
    </fieldset>
  );
}

function aboutLockedScreens(): string {
  const state = pushState.value;
  if (location.protocol !== "https:")
    return "A locked phone is told nothing, since this address has no HTTPS.";
  if (!canPush())
    return "A locked phone is told nothing in this browser. On an iPhone with iOS 16.4 or later, tap Share and Add to Home Screen, and sign in there.";
  if (typeof state === "object") return `A locked phone is told nothing. ${state.refusal}`;
  return {
    off: "A locked phone is told nothing while notifications are off.",
    waiting: "A locked phone is told nothing yet. Setting that up needs the internet.",
    on: "A locked phone is told of announcements, mentions and private messages, but only while both it and the venue have the internet.",
  }[state];
}

function Keys() {
  return (
    <div class="card keys">
      <h2>Keyboard</h2>
      <dl>
        {SHORTCUTS.map(([meaning, keys]) => (
          <Fragment key={keys}>
            <dt>{meaning}</dt>
            <dd>
              <kbd>{keys}</kbd>
            </dd>
          </Fragment>
        ))}
      </dl>
    </div>
  );
}

function SignOut({ session, signOut }: { session: Session; signOut(): void }) {
  const asking = useSignal(false);
  const waiting = session.outbox.entries.value.filter((entry) => !entry.eventId).length;
  const atRisk = useSignal(0);
  useEffect(() => {
    if (!asking.value) return;
    session.hosts?.signer.uploader.messagesAtRisk().then(
      (count) => (atRisk.value = count),
      () => {},
    );
  }, [asking.value]);
  return (
    <div class="card">
      <button type="button" class="action danger" onClick={() => (asking.value = true)}>
        <Icon name="leave" /> Sign out
      </button>
      {asking.value && (
        <FormDialog
          title="Sign out?"
          verb="Sign out"
          danger
          onSubmit={signOut}
          onClose={() => (asking.value = false)}
        >
          <p>
            You will need your {session.hosted.value ? "badge" : "password"} to sign in again. What
            you have sent stays.
          </p>
          {session.hosts && session.rooms.value.some((room) => room.readers.isSealed.value) && (
            <p class="problem">
              This browser’s key is deleted. After signing in again you cannot read the encrypted
              messages that you have now.
            </p>
          )}
          {waiting > 0 && (
            <p class="problem">{counted(waiting, "message")} will not be sent until you do.</p>
          )}
          {session.files.unsent.value.size > 0 && (
            <p class="problem">
              {counted(session.files.unsent.value.size, "file")} may not have been passed on yet.
              Others may not get it until you sign in here again.
            </p>
          )}
          {atRisk.value > 0 && (
            <p class="problem">
              {counted(atRisk.value, "message")} may not have been passed on yet. If need be, this
              browser sends again, but only while you are signed in.
            </p>
          )}
          {session.hosted.value && <LinkWarning />}
        </FormDialog>
      )}
    </div>
  );
}
