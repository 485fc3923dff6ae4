import { useEffect, useState } from "preact/hooks";
import { isFinal, keepTrying } from "../model/requests";
import { badgeOf } from "../model/Roll";
import type { Session } from "../model/Session";

/** Of someone who may share no room with the user. Until the node has said, the badge's number. */
export function useName(session: Session, user: string | undefined): string {
  const [known, setKnown] = useState<{ user: string; name: string }>();
  const removal = user && session.screening.removalOf(user);
  useEffect(() => {
    if (!user || removal) return undefined;
    return keepTrying(() =>
      session.request<{ displayname: string }>("GET", `/profile/${encodeURIComponent(user)}`).then(
        ({ displayname }) => setKnown({ user, name: displayname }),
        (failure) => (isFinal(failure) ? undefined : Promise.reject(failure)),
      ),
    );
  }, [user, removal]);
  if (!user) return "";
  return session.screening.listedName(user, (known?.user === user && known.name) || badgeOf(user));
}
