import { useEffect, useState } from "preact/hooks";
import { pause, pauseAfter } from "../model/requests";
import { type Attachment, isPicture } from "./attachment";
import { Damaged, type Files } from "./Files";

/** Pictures that were shown lately, so that scrolling back does not fetch them again. */
const RECENT_MAX = 40;
/** A browser has six connections to its host, and talk needs some. */
const REQUESTS_MAX = 3;
const PAUSE_MAX_MILLIS = 10_000;

const recent = new Map<string, Blob>();
let requests = 0;
const waiting: (() => void)[] = [];

/** First come, first served, so that files which nobody has do not keep the others from being asked for. */
async function inTurn<T>(request: () => Promise<T>): Promise<T> {
  if (++requests > REQUESTS_MAX) await new Promise<void>((begin) => waiting.push(begin));
  return request().finally(() => {
    requests--;
    waiting.shift()?.();
  });
}

/** A blob's address has this page's origin, so nothing but a picture gets a type that opens. */
export const blobOf = (file: Attachment, bytes: Uint8Array<ArrayBuffer>) =>
  new Blob([bytes], { type: isPicture(file) ? file.type : "application/octet-stream" });

export interface Fetched {
  blob?: Blob;
  /** Undefined until the node has first answered. */
  received?: number;
  isDamaged?: boolean;
}

/** Fetches a file for as long as it is wanted and on the page. */
export function useFile(files: Files, file: Attachment, wanted: boolean, tapped: boolean): Fetched {
  const id = `${file.hash} ${file.key} ${file.type}`;
  const [state, setState] = useState<Fetched>({ blob: recent.get(id) });
  useEffect(() => {
    let stopped = !wanted || state.blob !== undefined;
    const ask = () => inTurn(async () => (stopped ? 0 : files.fetch(file, tapped)));
    void (async () => {
      for (let tries = 0; !stopped; tries++) {
        try {
          const got = await ask();
          if (typeof got !== "number") return setState({ blob: remember(id, file, got) });
          setState({ received: got });
          if (!got && !tapped) await pause(Math.min(PAUSE_MAX_MILLIS, 250 * tries));
        } catch (failure) {
          if (failure instanceof Damaged) return setState({ isDamaged: true });
          await pauseAfter(failure, tries);
        }
      }
    })();
    return () => void (stopped = true);
  }, [id, wanted, tapped]);
  return state;
}

function remember(id: string, file: Attachment, bytes: Uint8Array<ArrayBuffer>): Blob {
  const blob = blobOf(file, bytes);
  if (isPicture(file)) recent.set(id, blob);
  if (recent.size > RECENT_MAX) recent.delete(recent.keys().next().value!);
  return blob;
}

export function useAddress(blob: Blob | undefined): string | undefined {
  const [address, setAddress] = useState<string>();
  useEffect(() => {
    if (!blob) return undefined;
    const made = URL.createObjectURL(blob);
    setAddress(made);
    return () => URL.revokeObjectURL(made);
  }, [blob]);
  return address;
}
