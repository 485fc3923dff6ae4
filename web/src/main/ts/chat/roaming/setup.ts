/** Ties a browser that keeps its own key to the page: its storage, its visibility, its notices. */
import { computed, effect } from "@preact/signals";
import { t } from "../../common/i18n";
import { amendLogin, identityOf, keptLogin, type Login } from "../entry/login";
import { storage } from "../entry/storage";
import { type Session, shelfOf } from "../model/Session";
import { Shelf } from "../model/Shelf";
import { toast } from "../ui/Toasts";
import { dropErased } from "./erasing";
import { Hosts } from "./Hosts";
import { logTablesOf } from "./SignedLog";
import { Signer } from "./Signer";
import type { DeviceKey } from "./signing";

/** The history is also saved whenever the page is hidden, so this matters only in a crash. */
const SAVE_EVERY_MILLIS = 30_000;

const [FIRST_ERASURE_MILLIS, ERASE_EVERY_MILLIS] = [5_000, 1_800_000];

/** The logouts that hosts are still owed, whoever is signed in now. */
export const owedLogouts = new Shelf(storage, "harbor.logouts/");

export function hostsFor(login: Login, device: DeviceKey): Hosts {
  const kept = () => (identityOf(keptLogin()) === identityOf(login) ? keptLogin() : undefined);
  return new Hosts({
    badge: Number(/\d+/.exec(login.user)?.[0]),
    device,
    signer: new Signer(login.user, device, logTablesOf(login.user)),
    shelf: shelfOf(login.user, localStorage),
    originToken: { get: () => kept()?.token, set: (token) => amendLogin(login, { token }) },
    isVisible: () => !document.hidden,
  });
}

/** Returns the way to stop. */
export function followRoaming(session: Session, hosts: Hosts): () => void {
  const save = () => session.saveHistory();
  const timer = setInterval(save, SAVE_EVERY_MILLIS);
  const changeHeartbeat = () => session.reconnect();
  document.addEventListener("visibilitychange", changeHeartbeat);
  document.addEventListener("visibilitychange", save);
  addEventListener("pagehide", save);
  const erase = () => void dropErased(hosts.signer.log, hosts.request).catch(() => {});
  const eraser = setInterval(erase, ERASE_EVERY_MILLIS);
  const firstErasure = setTimeout(erase, FIRST_ERASURE_MILLIS);
  const stopTelling = effect(() => {
    const host = hosts.current.value;
    if (!host) return;
    // To the user, several home servers are one.
    const name = host.homes ? "home" : host.name;
    const before = sessionStorage.getItem("harbor.host");
    if (before !== null && before !== name)
      toast(
        host.homes
          ? t("Now connected through the home server.")
          : t("Now connected through {name}.", { name }),
      );
    sessionStorage.setItem("harbor.host", name);
  });
  const atVenue = computed(
    () => session.connection.value === "live" && session.status.value?.role === "gateway",
  );
  let hasGreeted = location.protocol !== "https:";
  const stopGreeting = effect(() => {
    if (hasGreeted || !atVenue.value) return;
    hasGreeted = true;
    hosts.greetOthers();
  });
  return () => {
    stopGreeting();
    clearInterval(timer);
    clearInterval(eraser);
    clearTimeout(firstErasure);
    document.removeEventListener("visibilitychange", changeHeartbeat);
    document.removeEventListener("visibilitychange", save);
    removeEventListener("pagehide", save);
    stopTelling();
  };
}
