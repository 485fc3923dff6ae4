import { concatBytes } from "@noble/hashes/utils.js";
import { LineReader } from "./compactStream";
import { refusalInWords } from "./refusals";

export const CLIENT = "/_matrix/client/v3";
export const HARBOR = "/_matrix/client/unstable/chat.harbor";

/** A request is given time to leave at this rate, which is a small share of the thinnest line. */
const UPLOAD_BYTES_PER_MILLI = 2;

/** The node answered, and said no. A request that got no answer fails with another error. */
export class Refusal extends Error {
  constructor(
    readonly status: number,
    readonly errcode: string,
    message: string,
    readonly retryAfterMillis?: number,
    /** What the room's rules said of the event, if it was they that refused. */
    readonly verdict?: string,
    readonly body?: unknown,
  ) {
    super(message);
  }
}

/** The node, or a proxy before it, has closed an answer that was to go on. */
export class StreamEnded extends Error {}

export interface CallOptions {
  token?: string;
  body?: unknown;
  signal?: AbortSignal;
  /** Called whenever a part of the answer has come. */
  onProgress?: () => void;
  /** For an answer that goes on: it is given each line's JSON in turn, and its end is a failure. */
  onLine?: (line: never) => unknown;
}

/** Calls the client API. A path without an address leads to the node that served this page. */
export async function call<T>(method: string, path: string, options: CallOptions = {}): Promise<T> {
  const { token, body, signal, onProgress, onLine } = options;
  const response = await fetch(path, {
    method,
    signal,
    // What she has read last is sent as the page closes.
    keepalive: path.endsWith("/chat.harbor.read"),
    headers: token === undefined ? {} : { Authorization: `Bearer ${token}` },
    body: body instanceof Uint8Array ? new Uint8Array(body) : JSON.stringify(body),
  });
  if (onLine && response.ok) return readLines(response, onLine, onProgress);
  const bytes = await bytesOf(response, onProgress);
  if (response.headers.get("Content-Type") === "application/octet-stream") return bytes as T;
  const json = JSON.parse(new TextDecoder().decode(bytes));
  if (response.ok) return json;
  const verdict = json["chat.harbor.verdict"];
  const words = refusalInWords(json.errcode, verdict ?? json["chat.harbor.limit"], json.error);
  throw new Refusal(response.status, json.errcode, words, json.retry_after_ms, verdict, json);
}

async function readLines(
  response: Response,
  onLine: (line: never) => unknown,
  onProgress?: () => void,
): Promise<never> {
  for (const [reader, lines] = [response.body!.getReader(), new LineReader()]; ;) {
    onProgress?.();
    const { done, value } = await reader.read();
    if (done) throw new StreamEnded();
    for (const line of lines.read(value)) await onLine(line as never);
  }
}

async function bytesOf(response: Response, onProgress?: () => void): Promise<Uint8Array> {
  if (!onProgress || !response.body) return new Uint8Array(await response.arrayBuffer());
  const reader = response.body.getReader();
  for (const parts = []; ;) {
    onProgress();
    const { done, value } = await reader.read();
    if (done) return concatBytes(...parts);
    parts.push(value);
  }
}

/**
 * As `call`, but fails once the node has been silent for so long. On a thin line a large answer takes
 * minutes, and would take as long again at each try. An answer that `isShort` must be whole by then.
 */
export async function callUnlessSilent<T>(
  millis: number,
  method: string,
  path: string,
  options: CallOptions & { isShort?: boolean },
): Promise<T> {
  const abort = new AbortController();
  options.signal?.addEventListener("abort", () => abort.abort());
  // A browser does not say how far a request has gone.
  const { body = "" } = options;
  const uploadMillis =
    (body instanceof Uint8Array ? body : JSON.stringify(body)).length / UPLOAD_BYTES_PER_MILLI;
  let timer = setTimeout(() => abort.abort(), millis + Math.floor(uploadMillis));
  const onProgress = () => {
    if (options.isShort) return;
    clearTimeout(timer);
    timer = setTimeout(() => abort.abort(), millis);
    options.onProgress?.();
  };
  try {
    return await call<T>(method, path, { ...options, signal: abort.signal, onProgress });
  } finally {
    clearTimeout(timer);
    // If a line could not be taken, the connection is still open.
    if (options.onLine) abort.abort();
  }
}
