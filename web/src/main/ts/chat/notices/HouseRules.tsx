/** The code of conduct and the privacy notice, if the organisers have given them. */
import { useSignal } from "@preact/signals";
import { t } from "../../common/i18n";
import { usersLanguages } from "../../common/language";
import { isAnnouncements } from "../model/Room";
import type { Session } from "../model/Session";
import { versionFor } from "../text/multilingual";
import { Prose } from "../text/Prose";
import { Dialog } from "../ui/Dialog";
import { Icon } from "../ui/Icon";

interface Rule {
  key: string;
  title: string;
  text: string;
}

/** The keys are those of `HouseRules.java`. */
function rulesOf(session: Session): Rule[] {
  const state = session.rooms.value.find(isAnnouncements)?.state;
  return [
    { key: "code-of-conduct", title: t("Code of conduct") },
    { key: "privacy-notice", title: t("Privacy notice") },
  ]
    .map((each) => ({ ...each, text: state?.setting(each.key) ?? "" }))
    .filter(({ text }) => text);
}

/** Shows each once in this browser. It steps back for an urgent announcement, which it would hide. */
export function FirstReading({ session }: { session: Session }) {
  const read = useSignal(session.shelf.get<string[]>("rules-read") ?? []);
  const unread = rulesOf(session).filter(({ key }) => !read.value.includes(key));
  if (unread.length === 0 || session.urgent.shown.value.length > 0) return null;
  const close = () =>
    session.shelf.put(
      "rules-read",
      (read.value = [...read.value, ...unread.map(({ key }) => key)]),
    );
  return <Rules rules={unread} onClose={close} />;
}

/** For Settings. */
export function HouseRules({ session }: { session: Session }) {
  const open = useSignal<Rule>();
  const rules = rulesOf(session);
  if (rules.length === 0) return null;
  return (
    <div class="card">
      {rules.map((rule) => (
        <button key={rule.key} type="button" class="action" onClick={() => (open.value = rule)}>
          <Icon name="info" /> {rule.title}
        </button>
      ))}
      {open.value && <Rules rules={[open.value]} onClose={() => (open.value = undefined)} />}
    </div>
  );
}

function Rules({ rules, onClose }: { rules: Rule[]; onClose(): void }) {
  return (
    <Dialog title={rules.length > 1 ? t("Before you begin") : rules[0]!.title} onClose={onClose}>
      {/* It takes the focus, so that a long text opens at its start and not at the button. */}
      <div tabIndex={-1} autofocus class="rules-start" />
      {rules.map(({ key, title, text }) => (
        <section key={key}>
          {rules.length > 1 && <h3>{title}</h3>}
          <Prose text={versionFor(usersLanguages(), text)} />
        </section>
      ))}
      <div class="sheet-buttons">
        <button type="button" class="primary" onClick={onClose}>
          {t("I have read this")}
        </button>
      </div>
    </Dialog>
  );
}
