import { render } from "preact";
import { useState } from "preact/hooks";
import { t } from "../common/i18n";
import { ScanStep } from "../chat/entry/ScanStep";
import { advice } from "../chat/entry/signIn";
import { android } from "../common/android";
import { loadLanguage } from "../common/language";

/** The Android app's first screen. There is no node yet, so the code goes to the app. */
function Scan() {
  const [busy, setBusy] = useState(false);
  const [problem, setProblem] = useState<string>();

  async function offer(text: string | Promise<string>) {
    setBusy(true);
    try {
      setProblem(android ? android.offerBadge(await text) : t("This page is for the Android app."));
    } catch (failure) {
      setProblem(advice(failure));
    }
    setBusy(false);
  }

  return (
    <main class="entry">
      <ScanStep busy={busy} problem={problem} onCode={offer} onProblem={setProblem} />
    </main>
  );
}

void loadLanguage().then(() => render(<Scan />, document.body));
