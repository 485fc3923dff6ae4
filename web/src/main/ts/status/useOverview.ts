import { useEffect, useState } from "preact/hooks";
import { callUnlessSilent, HARBOR, Refusal } from "../common/api";
import type { Overview, Span } from "./overview";

const PAUSE_MILLIS = 2_500;
const PATIENCE_MILLIS = 6_000;

export interface Watch {
  /** The last that came. It is out of date while there is `trouble`. */
  overview?: Overview;
  trouble?: "silent" | "stuck" | "unknown_token" | "not_in_charge";
}

/** Asks the node again and again, until it refuses the token. */
export function useOverview(token: string, span: Span): Watch {
  const [watch, setWatch] = useState<Watch>({});
  useEffect(() => {
    let wanted = true;
    let pause: number | undefined;
    async function ask() {
      const news = await fetchOverview(token, span);
      if (!wanted) return;
      setWatch(({ overview }) => ({ overview, ...news }));
      if (!isRefusal(news.trouble)) pause = setTimeout(ask, PAUSE_MILLIS);
    }
    void ask();
    return () => {
      wanted = false;
      clearTimeout(pause);
    };
  }, [token, span]);
  return watch;
}

export const isRefusal = (trouble: Watch["trouble"]) =>
  trouble === "unknown_token" || trouble === "not_in_charge";

async function fetchOverview(token: string, span: Span): Promise<Watch> {
  // No header can carry other characters, and fetch would fail as if the node were gone.
  if (!/^[ -~]+$/.test(token)) return { trouble: "unknown_token" };
  try {
    const path = `${HARBOR}/overview?span=${span}`;
    return { overview: await callUnlessSilent<Overview>(PATIENCE_MILLIS, "GET", path, { token }) };
  } catch (failure) {
    if (!(failure instanceof Refusal)) return { trouble: "silent" };
    if (failure.status === 401) return { trouble: "unknown_token" };
    if (failure.status === 403) return { trouble: "not_in_charge" };
    return { trouble: failure.errcode === "CHAT.HARBOR_STUCK" ? "stuck" : "silent" };
  }
}
