import { useEffect, useState } from "preact/hooks";
import { isFinal, pause, pauseAfter } from "../model/requests";
import { type Attachment, isPicture, PIXELS_MAX } from "./attachment";
import { Damaged, type Files } from "./Files";

/** Pictures that were shown lately, so that scrolling back does not fetch them again. */
const RECENT_MAX = 40;
/** A browser has six connections to its host, and talk needs some. */
const REQUESTS_MAX = 3;
const PAUSE_MAX_MILLIS = 10_000;

const recent = new Map<string, Fetched>();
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

/**
 * A blob's address has this page's origin, so nothing but a picture gets a type that opens. A browser
 * tells pictures apart by their bytes, so any of their types serves for one that names none.
 */
export const blobOf = (file: Attachment, bytes: Uint8Array<ArrayBuffer>) =>
  new Blob([bytes], {
    type: isPicture(file) ? file.type.replace("*", "jpeg") : "application/octet-stream",
  });

export interface Fetched {
  blob?: Blob;
  /** Undefined until the node has first answered. */
  received?: number;
  bluetooth?: boolean;
  isDamaged?: boolean;
  /** A picture that can only be saved, since it has too many pixels or cannot be read. */
  isUnfit?: boolean;
  /** Why the node will not fetch it just now. */
  refusal?: string;
}

/** Fetches a file for as long as it is wanted and on the page. */
export function useFile(files: Files, file: Attachment, wanted: boolean, tapped: boolean): Fetched {
  const id = `${file.hash} ${file.key} ${file.type}`;
  const [state, setState] = useState<Fetched>(recent.get(id) ?? {});
  useEffect(() => {
    let stopped = !wanted || state.blob !== undefined;
    const ask = () => inTurn(async () => (stopped ? { received: 0 } : files.fetch(file, tapped)));
    void (async () => {
      for (let tries = 0; !stopped; tries++) {
        try {
          const got = await ask();
          if (got instanceof Uint8Array) return setState(await remember(id, file, got));
          setState(got);
          if (!got.received && !tapped) await pause(Math.min(PAUSE_MAX_MILLIS, 250 * tries));
        } catch (failure) {
          if (failure instanceof Damaged) return setState({ isDamaged: true });
          if (isFinal(failure) && failure.status === 403) setState({ refusal: failure.message });
          await pauseAfter(failure, tries);
        }
      }
    })();
    return () => void (stopped = true);
  }, [id, wanted, tapped]);
  return state;
}

async function remember(
  id: string,
  file: Attachment,
  bytes: Uint8Array<ArrayBuffer>,
): Promise<Fetched> {
  const blob = blobOf(file, bytes);
  if (!isPicture(file)) return { blob };
  const fetched = { blob, isUnfit: (await pixelsOf(blob)) > PIXELS_MAX };
  recent.set(id, fetched);
  if (recent.size > RECENT_MAX) recent.delete(recent.keys().next().value!);
  return fetched;
}

/** The message's width and height are its sender's word. A picture that is not drawn is not decoded. */
function pixelsOf(picture: Blob): Promise<number> {
  const image = new Image();
  return new Promise<number>((measured) => {
    image.onload = () => measured(image.naturalWidth * image.naturalHeight);
    image.onerror = () => measured(Infinity);
    image.src = URL.createObjectURL(picture);
  }).finally(() => URL.revokeObjectURL(image.src));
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
