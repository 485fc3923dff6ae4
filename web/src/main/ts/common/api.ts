export const CLIENT = "/_matrix/client/v3";
export const HARBOR = "/_matrix/client/unstable/chat.harbor";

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

export interface CallOptions {
  token?: string;
  body?: unknown;
  signal?: AbortSignal;
}

/** Calls the client API. A path without an address leads to the node that served this page. */
export async function call<T>(method: string, path: string, options: CallOptions = {}): Promise<T> {
  const { token, body, signal } = options;
  const response = await fetch(path, {
    method,
    signal,
    headers: token === undefined ? {} : { Authorization: `Bearer ${token}` },
    body: body === undefined ? undefined : JSON.stringify(body),
  });
  const json = await response.json();
  if (response.ok) return json;
  const verdict = json["chat.harbor.verdict"];
  throw new Refusal(response.status, json.errcode, json.error, json.retry_after_ms, verdict, json);
}
