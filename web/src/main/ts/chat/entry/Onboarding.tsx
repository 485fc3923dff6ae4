import { useEffect, useState } from "preact/hooks";
import { t } from "../../common/i18n";
import { badgeOf } from "../model/Roll";
import { LanguageChoice } from "../shell/LanguageChoice";
import { AppOffer } from "./AppOffer";
import { Badge } from "./Badge";
import { noteEnd } from "./farewell";
import { keptLogin, type Login } from "./login";
import { NameStep } from "./NameStep";
import { dropPending, keepPending } from "./pending";
import { checkWord, enterByPoster, linkWith, wordIn } from "./poster";
import { ScanStep } from "./ScanStep";
import { advice, type Holder, holderOf, signIn } from "./signIn";
import { WordForm } from "./WordForm";

interface Props {
  /** From a link. Nothing is signed until the person has seen whose badge it is. */
  code?: string;
  problem?: string;
  onLogin: (login: Login, badge: Badge) => Promise<void>;
  /** Goes back to the login that the browser has. */
  onStay: () => void;
}

/** From a badge, or the poster's word, to a login. A printed badge is kept only until then. */
export function Onboarding({ code, problem: earlier, onLogin, onStay }: Props) {
  const [holder, setHolder] = useState<Holder>();
  const [word, setWord] = useState<string>();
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
      const posters = wordIn(given);
      if (posters) await checkWord(posters);
      setHolder(posters ? undefined : await checked(Badge.parse(given)));
      setWord(posters);
      if (!kept) keepPending("code", given);
    });

  const enter = (name: string) =>
    attempt(async () => {
      // Another tab has entered meanwhile, and a second badge would take the place of the first.
      if (!holder && !kept && keptLogin()) return onStay();
      const [login, badge] = holder
        ? await enterAs(holder, name)
        : await enterByPoster(word!, name);
      await onLogin(login, badge);
      dropPending();
    });
  const isNaming = holder !== undefined || word !== undefined;

  useEffect(() => {
    if (code) read(code);
  }, [code]);

  return (
    <main class="entry">
      {isNaming ? (
        <NameStep
          key={holder?.badge}
          suggested={holder?.name ?? ""}
          isVisitor={!holder}
          replaced={kept && badgeOf(kept.user)}
          busy={busy}
          problem={problem}
          onName={enter}
          onBack={() => {
            dropPending();
            setHolder(undefined);
            setWord(undefined);
            setProblem(undefined);
          }}
        />
      ) : (
        <ScanStep busy={busy} problem={problem} onCode={read} onProblem={setProblem} />
      )}
      {!isNaming && <WordForm busy={busy} onWord={(typed) => read(linkWith(typed))} />}
      {kept && (
        <div class="entry-others">
          <button disabled={busy} onClick={onStay}>
            {t("Stay signed in with badge {badge}", { badge: badgeOf(kept.user) })}
          </button>
        </div>
      )}
      <AppOffer code={code} />
      {!isNaming && !busy && <LanguageChoice />}
    </main>
  );
}

const checked = (badge: Badge) =>
  holderOf(badge).catch(async (failure) => {
    await noteEnd(failure, badge);
    throw failure;
  });

async function enterAs(holder: Holder, name: string): Promise<[Login, Badge]> {
  const arriving = name === holder.name ? {} : { name };
  return [{ ...(await signIn(holder)), arriving }, holder.badge];
}
