import { type ComponentChildren, Fragment } from "preact";
import { useEffect, useLayoutEffect, useState } from "preact/hooks";
import { android } from "../../common/android";
import { Refusal } from "../../common/api";
import { toast } from "../ui/Toasts";
import { Badge } from "./Badge";
import {
  identityOf,
  keepLogin,
  keptLogin,
  type Login,
  loginOf,
  takeFromAddress,
  wouldOustAnother,
} from "./login";
import { Onboarding } from "./Onboarding";
import { advice } from "./signIn";

export type { Login };

interface Props {
  children: (login: Login, signOut: (why?: string) => void) => ComponentChildren;
}

type Stage =
  | { at: "token"; token: string }
  | { at: "onboarding"; code?: string; problem?: string }
  | { at: "app"; login: Login };

function stageInAddress(): Stage | undefined {
  const token = takeFromAddress("token");
  if (token) return { at: "token", token };
  const code = takeFromAddress("badge");
  return code && !isSignedInWith(code) ? { at: "onboarding", code } : undefined;
}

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
  return login ? { at: "app", login } : { at: "onboarding", problem };
}

/** The Android app enrols by itself, and brings a new token at each start. The rest is owed still. */
function withArrival(login: Login): Login {
  const kept = keptLogin();
  return android ? { ...login, arriving: kept ? kept.arriving : {} } : login;
}

/** Shows onboarding until there is a login, and then its child. */
export function Entry({ children }: Props) {
  const [stage, setStage] = useState(() => stageInAddress() ?? keptStage());

  async function enter(login: Login) {
    await keepLogin(login);
    setStage({ at: "app", login });
  }

  useLayoutEffect(() => {
    // A link that is opened in a tab with the app in it does not load the page again.
    const follow = () => {
      const asked = stageInAddress();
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
        toast("That link is for someone else. To use it, sign out first.", { danger: true });
      };
      loginOf(stage.token).then(follow, (failure) => {
        const spent = failure instanceof Refusal && failure.status === 401;
        setStage(keptStage(spent ? "That link no longer signs you in." : advice(failure)));
      });
    }
  }, [stage]);

  if (stage.at === "token") return null;
  if (stage.at === "onboarding") return <Onboarding {...stage} onLogin={enter} />;

  const identity = identityOf(stage.login);
  function signOut(why?: string) {
    // Another tab may have signed in since.
    if (identityOf(keptLogin()) === identity) void keepLogin(undefined);
    history.replaceState(null, "", location.pathname);
    setStage(keptStage(why));
  }
  return <Fragment key={identity}>{children(stage.login, signOut)}</Fragment>;
}
