import { signal } from "@preact/signals";
import { HARBOR, Refusal } from "../../common/api";
import { pause, pauseAfter, type Request, requestWithin } from "../model/requests";
import type { Shelf } from "../model/Shelf";
import { BadDraft } from "./drafts";
import type { Signer } from "./Signer";
import { type DeviceKey, fromBase64, signAs, toBase64 } from "./signing";

// A host that loses power closes no connection. Together these notice that within 6 s.
const PROBE_EVERY_MILLIS = 3_000;
const PROBE_PATIENCE_MILLIS = 3_000;
/** The host in use is asked first, so that one lost request does not move the page. */
const HEAD_START_MILLIS = 500;
const JOIN_PATIENCE_MILLIS = 15_000;

/** The address of the host that served the page. */
const ORIGIN = "";

export interface HostInfo {
  name: string;
  /** How many people have called it lately. */
  users: number;
  hosts: string[];
}

interface Connection {
  address: string;
  token: string;
}

interface Options {
  device: DeviceKey;
  signer: Signer;
  shelf: Shelf;
  /** The token for the page's own origin, which tabs and the status page share. */
  originToken: { get(): string | undefined; set(token: string): void };
  /** Whether anyone is looking. If not, the host is not probed. */
  isVisible(): boolean;
}

/** Proves the device's key to a host, and returns a token for that host. */
export async function logIn(device: DeviceKey, send: Request) {
  const { enrolment } = device;
  const asked = await send<{ challenge: string }>("POST", `${HARBOR}/device/challenge`, {
    enrolment,
  });
  const proof = toBase64(signAs(device, "login", fromBase64(asked.challenge)));
  return send<{ access_token: string; user_id: string }>("POST", `${HARBOR}/device/login`, {
    ...asked,
    enrolment,
    proof,
    device_id: "APP",
  });
}

/**
 * Keeps the page connected to one of the venue's hosts: its gateways and its home server. When that
 * one fails, all are asked at once, and the first to answer is signed in to and given the user's
 * latest events. The page stays at its origin, and so keeps its storage.
 */
export class Hosts {
  /** The host that was last reached. */
  readonly current = signal<HostInfo | undefined>(undefined);
  readonly signer: Signer;
  private readonly tokens = new Map<string, string>();
  private readonly underway = new Map<AbortController, { isPoll: boolean }>();
  private last: Connection | undefined;
  /** Undefined before the first request. It fails while no host can be reached. */
  private connection: Promise<Connection> | undefined;
  private searching = false;
  private stopped = false;

  constructor(private readonly options: Options) {
    this.signer = options.signer;
  }

  readonly request: Request = async (method, path, body) => {
    if (!this.connection) {
      this.search();
      void this.watch();
    }
    // One request may be several exchanges, and all must go to the same host.
    const connection = await this.connection!;
    const send: Request = (...call) => this.send(connection, ...call);
    if (method === "GET") return send(method, path);
    try {
      return await this.signer.write(send, method, path, body);
    } catch (failure) {
      if (failure instanceof BadDraft && connection === this.last)
        this.search({ askedLast: connection.address });
      throw failure;
    }
  };

  stop() {
    this.stopped = true;
  }

  private async send<T>(to: Connection, method: string, path: string, body?: unknown): Promise<T> {
    const abort = new AbortController();
    this.underway.set(abort, { isPoll: path.includes("timeout=") });
    try {
      return await requestWithin({ ...to, abort })<T>(method, path, body);
    } catch (failure) {
      if (isDiskFull(failure) && to === this.last) this.search({ askedLast: to.address });
      if (!isHostsFailure(failure)) throw failure;
      if (to === this.last && !abort.signal.aborted) this.search();
      throw new Error("The host is gone.");
    } finally {
      this.underway.delete(abort);
    }
  }

  private async watch() {
    while (!this.stopped) {
      await pause(PROBE_EVERY_MILLIS);
      const connection = this.last;
      if (!connection || this.searching || !this.options.isVisible()) continue;
      try {
        const info = await this.probe(connection.address, connection.token, PROBE_PATIENCE_MILLIS);
        if (connection !== this.last) continue;
        this.current.value = info;
        await this.signer.followUp(joining(connection)).catch(unlessDiskFull);
      } catch {
        if (connection === this.last) this.search();
      }
    }
  }

  private async probe(address: string, token: string | undefined, millis: number) {
    const info = await requestWithin({ address, token, millis })<HostInfo>("GET", `${HARBOR}/host`);
    // The page's security policy allows only the hosts that its origin names.
    if (address === ORIGIN) this.options.shelf.put("hosts", info.hosts);
    return info;
  }

  /** Until every host has failed once, requests wait. After that they fail at once. */
  private search({ askedLast }: { askedLast?: string } = {}) {
    if (this.searching) return;
    this.searching = true;
    const addresses = [ORIGIN, ...(this.options.shelf.get<string[]>("hosts") ?? [])];
    const preferred = this.last?.address ?? ORIGIN;
    const untried = new Set(addresses);
    let over = false;
    let turn: Promise<unknown> = Promise.resolve();
    this.connection = new Promise((found, failed) => {
      const end = (result: Promise<Connection>) => {
        over = true;
        result.then(found, failed);
        this.connection = result;
      };
      const tryHost = async (address: string) => {
        if (address === askedLast && addresses.length > 1) await pause(PROBE_PATIENCE_MILLIS);
        if (address !== preferred) await pause(HEAD_START_MILLIS);
        for (let failures = 0; !over && !this.stopped; failures++) {
          try {
            const patience = PROBE_PATIENCE_MILLIS * (1 + (failures % 3));
            const token = await this.knock(address, patience);
            // In turns, so that the page signs in to one host and not to all.
            const attempt = turn.then(async () => {
              if (!over) end(Promise.resolve(await this.join(address, token)));
            });
            turn = attempt.catch(() => {});
            await attempt;
          } catch (failure) {
            if (over) return;
            if (failure instanceof Refusal && failure.errcode === "CHAT.HARBOR_REVOKED") {
              this.abort(() => true);
              return end(Promise.reject(new Refusal(401, failure.errcode, failure.message)));
            }
            if (address === preferred) this.abort(({ isPoll }) => isPoll);
            untried.delete(address);
            if (untried.size === 0) failed(new Error("No host can be reached."));
            await pauseAfter(undefined, failures);
          }
        }
      };
      for (const address of addresses) void tryHost(address);
    });
    this.connection.catch(() => {});
  }

  /** Fails unless the host answers. Returns the token for it, if that still holds. */
  private async knock(address: string, millis: number): Promise<string | undefined> {
    const token = address === ORIGIN ? this.options.originToken.get() : this.tokens.get(address);
    try {
      await this.probe(address, token, millis);
      return token;
    } catch (failure) {
      if (failure instanceof Refusal && failure.status === 401) return undefined;
      throw failure;
    }
  }

  private async join(address: string, token: string | undefined): Promise<Connection> {
    if (!token) {
      token = (await logIn(this.options.device, joining({ address }))).access_token;
      if (address === ORIGIN) this.options.originToken.set(token);
      else this.tokens.set(address, token);
    }
    const connection = { address, token };
    // A host with a full disk can still be read from.
    await this.signer.uploadAll(joining(connection)).catch(unlessDiskFull);
    this.current.value = await this.probe(address, token, JOIN_PATIENCE_MILLIS);
    if (token !== this.last?.token) this.abort(() => true);
    [this.last, this.searching] = [connection, false];
    return connection;
  }

  private abort(which: (request: { isPoll: boolean }) => boolean) {
    for (const [abort, request] of this.underway) if (which(request)) abort.abort();
  }
}

const joining = (host: { address: string; token?: string }) =>
  requestWithin({ ...host, millis: JOIN_PATIENCE_MILLIS });

const isDiskFull = (failure: unknown) => failure instanceof Refusal && failure.status === 507;

function unlessDiskFull(failure: unknown) {
  if (!isDiskFull(failure)) throw failure;
}

/** No answer; or that of a machine that does not know the token, or is not in charge. */
const isHostsFailure = (failure: unknown) =>
  !(failure instanceof Refusal) ||
  failure.status === 401 ||
  failure.errcode === "CHAT.HARBOR_STANDBY";
