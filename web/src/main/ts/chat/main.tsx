import { render } from "preact";
import { useEffect, useMemo } from "preact/hooks";
import { t } from "../common/i18n";
import { loadLanguage } from "../common/language";
import { arrive } from "./entry/arrival";
import { Entry, type Login } from "./entry/Entry";
import { identityOf, isOfLogin, keptLogin } from "./entry/login";
import { advice } from "./entry/signIn";
import { endSignIn } from "./entry/signOut";
import { takeLeave } from "./entry/farewell";
import { storage } from "./entry/storage";
import { isTooOld, TooOld } from "./entry/TooOld";
import { loadLaterScreens } from "./later/later";
import { pause, requestWithin } from "./model/requests";
import { Session } from "./model/Session";
import { awaitInstallation } from "./notices/install";
import { finishLogouts } from "./roaming/logouts";
import { keepAppOffline } from "./roaming/offline";
import { followRoaming, hostsFor, owedLogouts } from "./roaming/setup";
import { Shell } from "./shell/Shell";
import { followPush } from "./shell/webPush";
import { holdPressedControls } from "./ui/presses";
import { toast } from "./ui/Toasts";

/** How long signing out waits for the host to take her last read marks. */
const LAST_UPLOAD_MILLIS = 1_000;

function sessionOf(login: Login): Session {
  const hosts = login.device && hostsFor(login, login.device);
  const request = hosts?.request ?? requestWithin({ token: login.token });
  return new Session(login.user, request, storage, hosts);
}

function SignedIn({ login, signOut }: { login: Login; signOut(why?: string): void }) {
  const session = useMemo(() => sessionOf(login), []);
  useEffect(() => {
    const reload = (event: StorageEvent) => {
      if (!isOfLogin(event) || identityOf(keptLogin()) === identityOf(login))
        return session.reload();
      // Another tab has signed out, or in anew. A device has tokens that only this tab knows.
      if (login.device) return void leave();
      session.stop();
      signOut();
    };
    const leaving = new AbortController();
    addEventListener("storage", reload);
    void session.run();
    void arrive(login, session.request, leaving.signal);
    const stopRoaming = session.hosts && followRoaming(session, session.hosts);
    const stopPush = login.device && followPush(session, login.device);
    return () => {
      stopPush?.();
      removeEventListener("storage", reload);
      leaving.abort();
      stopRoaming?.();
      session.stop();
    };
  }, []);
  const leave = async (why?: string) => {
    session.stop();
    await endSignIn(login);
    signOut(why);
  };
  const refused = session.connection.value === "refused";
  useEffect(() => {
    const revoked = session.refusal?.errcode === "CHAT.HARBOR_REVOKED";
    if (refused)
      void takeLeave(session).finally(() => leave(revoked ? advice(session.refusal) : undefined));
  }, [refused]);
  const refusals = session.account.refusals.value;
  useEffect(() => {
    if (refusals > 0)
      toast(t("Your choice holds on this device, but could not be saved for your others."), {
        danger: true,
      });
  }, [refusals]);
  const leaveWithAllSaved = () =>
    Promise.race([session.account.upload(), pause(LAST_UPLOAD_MILLIS)]).then(() => leave());
  return <Shell session={session} signOut={leaveWithAllSaved} />;
}

void loadLanguage().then(() => {
  render(
    isTooOld ? (
      <TooOld />
    ) : (
      <Entry>{(login, signOut) => <SignedIn login={login} signOut={signOut} />}</Entry>
    ),
    document.body,
  );
  return loadLaterScreens();
});
holdPressedControls();
awaitInstallation();
keepAppOffline();
finishLogouts(owedLogouts);
