import { type ComponentChildren, Fragment } from "preact";
import { useEffect, useLayoutEffect, useState } from "preact/hooks";
import { android } from "../../common/android";
import { Refusal } from "../../common/api";
import { t } from "../../common/i18n";
import { pause } from "../model/requests";
import { toast } from "../ui/Toasts";
import { Badge } from "./Badge";
import {
  identityOf,
  keptLogin,
  type Login,
  loginOf,
  restoreLogin,
  takeFromAddress,
  wouldOustAnother,
} from "./login";
import { farewell, noteEnd } from "./farewell";
import { FarewellPage } from "./FarewellPage";
import { Onboarding } from "./Onboarding";
import { dropPending, pending } from "./pending";
import { linkWith } from "./poster";
import { advice } from "./signIn";
import { beginSignIn, lockAbsent } from "./signOut";
import { isTooOld } from "./TooOld";

export type { Login };

interface Props {
  children: (login: Login, signOut: (why?: string) => void) => ComponentChildren;
}

type Stage =
  | { at: "start" }
  | { at: "token"; token: string }
  | { at: "onboarding"; code?: string; problem?: string }
  | { at: "app"; login: Login };

/** IndexedDB can hang, and the app must open all the same. */
const RESTORE_PATIENCE_MILLIS = 5_000;

const restored = Promise.race([restoreLogin().then(lockAbsent), pause(RESTORE_PATIENCE_MILLIS)]);

async function stageInAddress(): Promise<Stage | undefined> {
  const [token, code] = [takeFromAddress("token"), takeFromAddress("badge")];
  const word = takeFromAddress("join");
  await restored;
  if (token) return { at: "token", token };
  // People open the app by the poster again and again.
  if (word && !keptLogin()) return { at: "onboarding", code: linkWith(word) };
  return code && !isSignedInWith(code) ? { at: "onboarding", code } : undefined;
}

/**
 * At once, and not when the words have come: whoever opened the page may lead it on to a room as soon
 * as it has loaded. A browser that is too old keeps the link, for after its update.
 */
const askedAtStart = isTooOld ? undefined : stageInAddress();

/** People open the app by their badge again and again. That must work with no host, too. */
function isSignedInWith(code: string): boolean {
  try {
    return keptLogin()?.device?.badge === Badge.parse(code).publicPart();
  } catch {
    return false;
  }
}

function keptStage(problem?: string): Stage {
  const login = keptLogin();
  if (!login) return { at: "onboarding", problem, code: pending("code") };
  // Another tab may have signed in meanwhile.
  dropPending();
  return { at: "app", login };
}

/** The Android app enrols by itself, and brings a new token at each start. The rest is owed still. */
function withArrival(login: Login): Login {
  const kept = keptLogin();
  return android ? { ...login, arriving: kept ? kept.arriving : {} } : login;
}

/** Shows onboarding until there is a login, and then its child. */
export function Entry({ children }: Props) {
  const [stage, setStage] = useState<Stage>({ at: "start" });

  async function enter(login: Login, badge?: Badge) {
    await beginSignIn(login, badge);
    setStage({ at: "app", login });
  }

  useLayoutEffect(() => {
    void stageInAddress().then(async (asked) =>
      setStage(asked ?? (await askedAtStart) ?? keptStage()),
    );
    // A link that is opened in a tab with the app in it does not load the page again.
    const follow = async () => {
      const asked = await stageInAddress();
      if (asked) setStage(asked);
    };
    addEventListener("hashchange", follow);
    return () => removeEventListener("hashchange", follow);
  }, []);

  useEffect(() => {
    if (stage.at === "token") {
      const follow = async (login: Login) => {
        if (!(await wouldOustAnother(login))) return enter(withArrival(login));
        setStage(keptStage());
        toast(t("That link is for someone else. To use it, sign out first."), { danger: true });
      };
      loginOf(stage.token).then(follow, async (failure) => {
        await noteEnd(failure);
        const spent = failure instanceof Refusal && failure.status === 401;
        setStage(keptStage(spent ? t("That link no longer signs you in.") : advice(failure)));
      });
    }
  }, [stage]);

  if (stage.at === "start" || stage.at === "token") return null;
  if (stage.at === "onboarding" && farewell.value) return <FarewellPage {...farewell.value} />;
  if (stage.at === "onboarding")
    return <Onboarding {...stage} onLogin={enter} onStay={() => setStage(keptStage())} />;

  function signOut(why?: string) {
    history.replaceState(null, "", location.pathname);
    setStage(keptStage(why));
  }
  return <Fragment key={identityOf(stage.login)}>{children(stage.login, signOut)}</Fragment>;
}
