import { render } from "preact";
import { keepTrying } from "../chat/model/requests";
import { loadLanguage, loadLaterWords } from "../common/language";
import { Screen } from "./Screen";
import { Watcher } from "./Watcher";

/** A browser lets go of the lock whenever the page is hidden. It has one only under HTTPS. */
const stayAwake = () => navigator.wakeLock?.request("screen").catch(() => {});

const watcher = new Watcher(location.hash.slice(1).toLowerCase());
void watcher.run();
void stayAwake();
document.addEventListener("visibilitychange", stayAwake);
addEventListener("hashchange", () => location.reload());
void loadLanguage().then(() =>
  keepTrying(() =>
    loadLaterWords().then(() => render(<Screen watcher={watcher} />, document.body)),
  ),
);
