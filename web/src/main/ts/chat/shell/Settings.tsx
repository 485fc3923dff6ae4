import { useSignal } from "@preact/signals";
import { Fragment } from "preact";
import { useEffect } from "preact/hooks";
import { sentences, t } from "../../common/i18n";
import { badgeOf } from "../model/Roll";
import type { Session } from "../model/Session";
import { keptLogin } from "../entry/login";
import { OwnBadge } from "../poster/OwnBadge";
import { PosterControl } from "../poster/PosterControl";
import { android } from "../../common/android";
import { ActionButton } from "../ui/ActionButton";
import { Avatar } from "../ui/Avatar";
import { HouseRules } from "../notices/HouseRules";
import { SendLimits } from "../staff/SendLimits";
import { FormDialog, mustShow } from "../ui/FormDialog";
import { Icon } from "../ui/Icon";
import { Blocked } from "./Blocked";
import { shortcuts } from "./keys";
import { LanguageChoice } from "./LanguageChoice";
import { MobileData } from "./MobileData";
import { interestOf, setInterest, systemPermission, type Interest } from "./notifications";
import { Bar } from "../ui/Pane";
import { canPush, pushState, renewPush } from "./webPush";
import { StockPassword } from "./StockPassword";
import { LinkWarning } from "../entry/LinkWarning";

const interests = (): [Interest, string][] => [
  ["everything", t("Every message")],
  ["mentions", t("Mentions, replies and announcements")],
  ["nothing", t("Nothing but urgent announcements")],
];

export function Settings({ session, signOut }: { session: Session; signOut(): void }) {
  return (
    <section class="pane">
      <Bar>
        <h1>{t("Settings")}</h1>
      </Bar>
      <div class="scroll">
        <div class="column">
          <Profile session={session} />
          <OwnBadge session={session} />
          <PosterControl session={session} />
          <Notifications session={session} />
          <LanguageChoice />
          <MobileData session={session} />
          <Blocked session={session} />
          <HouseRules session={session} />
          <SendLimits session={session} />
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
    await session.request("PUT", path, {
      displayname: mustShow(displayname, t("A name needs something that can be seen.")),
    });
    await load();
  };
  return (
    <div class="portrait">
      <Avatar id={session.user} name={name.value} size="large" />
      <h2 dir="auto">{name.value}</h2>
      <p class="quiet">{t("Badge {badge}", { badge: badgeOf(session.user) })}</p>
      <button type="button" onClick={() => (editing.value = true)}>
        {t("Change name")}
      </button>
      {editing.value && (
        <FormDialog
          title={t("Change name")}
          verb={t("Save")}
          onSubmit={rename}
          onClose={() => (editing.value = false)}
        >
          <label class="field">
            {t("Your name")}
            <input
              name="displayname"
              dir="auto"
              defaultValue={name.value}
              maxLength={64}
              pattern=".*\S.*"
              required
            />
          </label>
          <p class="quiet">{t("Everyone at the conference sees it, in every room.")}</p>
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
      <legend>{t("Notify me of")}</legend>
      {interests().map(([interest, label]) => (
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
          <Icon name="bell" /> {t("Also when Harbor is in the background")}
        </ActionButton>
      ) : (
        permission.value !== "granted" && (
          <p class="quiet">
            {t(
              "This browser allows no notifications here. They appear in the app, and as a count in its tab.",
            )}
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
    return t("A locked phone is told nothing, since this address has no HTTPS.");
  if (!canPush())
    return t(
      "A locked phone is told nothing in this browser. On an iPhone with iOS 16.4 or later, tap Share and Add to Home Screen, and sign in there.",
    );
  if (typeof state === "object")
    return sentences(t("A locked phone is told nothing."), state.refusal);
  return {
    off: t("A locked phone is told nothing while notifications are off."),
    waiting: t("A locked phone is told nothing yet. Setting that up needs the internet."),
    on: t(
      "A locked phone is told of announcements, mentions and private messages, but only while both it and the venue have the internet.",
    ),
  }[state];
}

function Keys() {
  return (
    <div class="card keys">
      <h2>{t("Keyboard")}</h2>
      <dl>
        {shortcuts().map(([meaning, keys]) => (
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
        <Icon name="leave" /> {t("Sign out")}
      </button>
      {asking.value && (
        <FormDialog
          title={t("Sign out?")}
          verb={t("Sign out")}
          danger
          onSubmit={signOut}
          onClose={() => (asking.value = false)}
        >
          <p>
            {session.hosted.value
              ? t("You will need your badge to sign in again. What you have sent stays.")
              : t("You will need your password to sign in again. What you have sent stays.")}
          </p>
          {keptLogin()?.code && (
            <p class="problem">{t("Save your badge first: this browser’s copy is deleted.")}</p>
          )}
          {session.hosts && session.rooms.value.some((room) => room.readers.isSealed.value) && (
            <p class="problem">
              {t(
                "This browser’s key is deleted. After signing in again you cannot read the encrypted messages that you have now.",
              )}
            </p>
          )}
          {waiting > 0 && (
            <p class="problem">
              {t(
                "{count, plural, one {# message} other {# messages}} will not be sent until you do.",
                { count: waiting },
              )}
            </p>
          )}
          {session.files.unsent.value.size > 0 && (
            <p class="problem">
              {t(
                "{count, plural, one {# file} other {# files}} may not have been passed on yet. Others may not get it until you sign in here again.",
                { count: session.files.unsent.value.size },
              )}
            </p>
          )}
          {atRisk.value > 0 && (
            <p class="problem">
              {t(
                "{count, plural, one {# message} other {# messages}} may not have been passed on yet. If need be, this browser sends again, but only while you are signed in.",
                { count: atRisk.value },
              )}
            </p>
          )}
          {session.hosted.value && <LinkWarning />}
        </FormDialog>
      )}
    </div>
  );
}
