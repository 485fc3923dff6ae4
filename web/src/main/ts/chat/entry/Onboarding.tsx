import { useEffect, useState } from "preact/hooks";
import { t } from "../../common/i18n";
import { badgeOf } from "../model/Roll";
import { LanguageChoice } from "../shell/LanguageChoice";
import { AppOffer } from "./AppOffer";
import { Badge } from "./Badge";
import { noteEnd } from "./farewell";
import { keptLogin, type Login } from "./login";
import { NameStep } from "./NameStep";
import { keepPendingBadge } from "./pendingBadge";
import { ScanStep } from "./ScanStep";
import { advice, type Holder, holderOf, signIn } from "./signIn";

interface Props {
  /** From a link. Nothing is signed until the person has seen whose badge it is. */
  code?: string;
  problem?: string;
  onLogin: (login: Login, badge: Badge) => Promise<void>;
  /** Goes back to the login that the browser has. */
  onStay: () => void;
}

/** From a badge to a login. The badge is kept only until then. */
export function Onboarding({ code, problem: earlier, onLogin, onStay }: Props) {
  const [holder, setHolder] = useState<Holder>();
  const [busy, setBusy] = useState(false);
  const [problem, setProblem] = useState(earlier);

  const kept = keptLogin();

  function attempt(work: () => Promise<void>) {
    setBusy(true);
    setProblem(undefined);
    work()
      .catch((failure) => setProblem(advice(failure)))
      .finally(() => setBusy(false));
  }

  const read = (text: string | Promise<string>) =>
    attempt(async () => {
      const given = await text;
      const badge = Badge.parse(given);
      setHolder(
        await holderOf(badge).catch(async (failure) => {
          await noteEnd(failure, badge);
          throw failure;
        }),
      );
      if (!kept) keepPendingBadge(given);
    });

  useEffect(() => {
    if (code) read(code);
  }, [code]);

  return (
    <main class="entry">
      {holder ? (
        <NameStep
          key={holder.badge}
          suggested={holder.name}
          replaced={kept && badgeOf(kept.user)}
          busy={busy}
          problem={problem}
          onName={(name) =>
            attempt(async () => {
              const arriving = name === holder.name ? {} : { name };
              const login = await signIn(holder);
              keepPendingBadge(undefined);
              await onLogin({ ...login, arriving }, holder.badge);
            })
          }
          onBack={() => {
            keepPendingBadge(undefined);
            setHolder(undefined);
            setProblem(undefined);
          }}
        />
      ) : (
        <ScanStep busy={busy} problem={problem} onCode={read} onProblem={setProblem} />
      )}
      {kept && (
        <div class="entry-others">
          <button disabled={busy} onClick={onStay}>
            {t("Stay signed in with badge {badge}", { badge: badgeOf(kept.user) })}
          </button>
        </div>
      )}
      <AppOffer code={code} />
      {!holder && !busy && <LanguageChoice />}
    </main>
  );
}
