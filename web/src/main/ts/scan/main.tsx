import { render } from "preact";
import { useState } from "preact/hooks";
import { t } from "../common/i18n";
import { wordIn } from "../chat/entry/poster";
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
      const code = await text;
      if (wordIn(code))
        setProblem(
          t("That is the poster. Open it in your browser, and take your badge from its Settings."),
        );
      else setProblem(android ? android.offerBadge(code) : t("This page is for the Android app."));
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
