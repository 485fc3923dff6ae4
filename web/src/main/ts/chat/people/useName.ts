import { useEffect, useState } from "preact/hooks";
import { isFinal, keepTrying } from "../model/requests";
import { badgeOf } from "../model/Roll";
import type { Session } from "../model/Session";

interface Profile {
  displayname: string;
  "chat.harbor.renamed"?: boolean;
}

/** Of someone who may share no room with the user. Until the node has said, the badge's number. */
export function useName(session: Session, user: string | undefined): string {
  const [known, setKnown] = useState<{ user: string; name: string; isPrinted: boolean }>();
  const removal = user && session.screening.removalOf(user);
  useEffect(() => {
    if (!user || removal) return undefined;
    return keepTrying(() =>
      session.request<Profile>("GET", `/profile/${encodeURIComponent(user)}`).then(
        (profile) =>
          setKnown({ user, name: profile.displayname, isPrinted: !profile["chat.harbor.renamed"] }),
        (failure) => (isFinal(failure) ? undefined : Promise.reject(failure)),
      ),
    );
  }, [user, removal]);
  if (!user) return "";
  const { name, isPrinted } = known?.user === user ? known : { name: "", isPrinted: false };
  return session.screening.listedName(user, name || badgeOf(user), isPrinted);
}
