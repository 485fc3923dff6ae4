import { render } from "preact";
import { useEffect, useMemo } from "preact/hooks";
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
import { requestWithin } from "./model/requests";
import { Session } from "./model/Session";
import { awaitInstallation } from "./notices/install";
import { finishLogouts } from "./roaming/logouts";
import { keepAppOffline } from "./roaming/offline";
import { followRoaming, hostsFor, owedLogouts } from "./roaming/setup";
import { Shell } from "./shell/Shell";
import { followPush } from "./shell/webPush";
import { holdPressedControls } from "./ui/presses";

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
  return <Shell session={session} signOut={() => leave()} />;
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
