import { signal } from "@preact/signals";
import { HARBOR, Refusal, StreamEnded } from "../../common/api";
import {
  type Follower,
  Moved,
  pause,
  pauseAfter,
  type Request,
  requestWithin,
  Unconfirmed,
} from "../model/requests";
import { type Condition, Homes } from "./homes";
import type { Shelf } from "../model/Shelf";
import { type Line, SLOW_HEARTBEAT_MILLIS } from "../model/stream";
import type { Told } from "../sealing/Auditor";
import type { LoneKey } from "../sealing/Sealer";
import { provesEnd } from "./ending";
import { BadDraft } from "./drafts";
import { intentsOf } from "./intents";
import type { Signer } from "./Signer";
import { type DeviceKey, fromBase64, signAs, toBase64 } from "./signing";

// A host that loses power closes no connection. Together these three move a page within 3 s.
const HEARTBEAT_MILLIS = 1_000;
const HEARTBEAT_PATIENCE_MILLIS = 1_200;
/** The host in use is asked first, so that one lost request does not move the page. */
const HEAD_START_MILLIS = 500;
/** Between home servers a move costs little, so a page with a spare waits less. */
const SPARE_PATIENCE_MILLIS = 600;
const SPARE_HEAD_START_MILLIS = 1_000;
/** A server that is about to stop gives its pages this long, so that they do not move at once. */
const LEAVING_MILLIS_MAX = 2_000;
/** A new stream may need a new connection: TCP, TLS, and then the request. */
const OPENING_ROUND_TRIPS = 3;
const JOIN_PATIENCE_MILLIS = 15_000;
const ASKING_PATIENCE_MILLIS = 3_000;
const TEND_EVERY_MILLIS = 2_000;

// A host's fitness, as in docs/client-api.md. Below `ALONE` it takes in nothing at all.
const [ALONE, WELL] = [2, 4];
/** A link that drops is often back within seconds. Each page waits up to as long again. */
const CUT_OFF_PATIENCE_MILLIS = 15_000;
/** About. When the internet fails, every page of the venue asks, and 40 gateways would each get them all. */
const ASKED_HOSTS = 4;

/** The address of the host that served the page. */
const ORIGIN = "";

/** Of all the hosts that a user's shelf knows. */
export const addressesOn = (shelf: Shelf) => [ORIGIN, ...(shelf.get<string[]>("hosts") ?? [])];

export interface HostInfo {
  name: string;
  /** How many people have called it lately. */
  users: number;
  hosts: string[];
  /** Those that are active home servers, if this is one of several. */
  homes?: string[];
  fitness?: number;
}

interface Connection {
  address: string;
  token: string;
}

interface Options {
  /** The number of the user's badge. */
  badge: number;
  device: DeviceKey;
  signer: Signer;
  shelf: Shelf;
  /** The token for the page's own origin, which tabs and the status page share. */
  originToken: { get(): string | undefined; set(token: string): void };
  /** Whether anyone is looking. If not, heartbeats are rare. */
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
  /** Counts the times that a host was joined. Whatever answers may be another machine each time. */
  visit = 0;
  private readonly tokens = new Map<string, string>();
  private readonly underway = new Map<AbortController, { isStream: boolean }>();
  private last: Connection | undefined;
  /** Undefined before the first request. It fails while no host can be reached. */
  private connection: Promise<Connection> | undefined;
  /** The connection for which `tend` is under way. */
  private tended: Connection | undefined;
  private tendedAt = 0;
  /** While a stream is open: how long its host may be silent, and the timer for that. */
  private silence: { millis: number; timer?: ReturnType<typeof setTimeout> } | undefined;
  private isSilent = false;
  /** Counts what has come from the host in use while a stream was open. */
  private signsOfLife = 0;
  /** As it was when the host in use was joined. */
  private roundTripMillis = 0;
  private searching = false;
  private stopped = false;
  /** Since when the host in use has been no worse than this, or since the others were last asked. */
  private unwell: { fitness: number; since: number } | undefined;
  private readonly cutOffPatience = CUT_OFF_PATIENCE_MILLIS * (1 + Math.random());
  /** Addresses that gave a false draft. What they say of their fitness counts for nothing. */
  private readonly distrusted = new Set<string>();

  private readonly homes: Homes;
  /** The connection whose host has said that it is about to stop. */
  private leaving: Connection | undefined;

  constructor(private readonly options: Options) {
    this.homes = new Homes(options.badge, conditionAt);
    this.signer = options.signer;
  }

  readonly request: Request = (method, path, body, follower) =>
    method === "GET"
      ? this.atOneHost((send) => send(method, path, undefined, follower))
      : this.write(method, path, body);

  /**
   * What a move cuts short is done at the next host, if it cannot be done twice: it was not signed
   * yet, or it is a join.
   */
  private async write<T>(method: string, path: string, body: unknown): Promise<T> {
    const { visit } = this;
    try {
      return await this.atOneHost((send) => this.signer.write<T>(send, method, path, body));
    } catch (failure) {
      const kind = intentsOf(method, path, body)[0]?.kind;
      const mayRepeat = failure instanceof Unconfirmed ? kind === "join" : failure instanceof Moved;
      if (!kind || !mayRepeat || visit === this.visit) throw failure;
      return this.write(method, path, body);
    }
  }

  /** See `Resender.sendAgain`. */
  sendAgain() {
    return this.atOneHost((send) => this.signer.resender.sendAgain(send));
  }

  /** See `Sealer.grant`. */
  grant(room: string, grants: Told["grants"]) {
    return this.atOneHost((send) => this.signer.sealer.grant(send, room, grants));
  }

  inherit(room: string, key: LoneKey) {
    return this.atOneHost((send) => this.signer.sealer.inherit(send, room, key));
  }

  /** One request may be several exchanges, and all must go to the same host. */
  private async atOneHost<T>(exchange: (send: Request) => Promise<T>): Promise<T> {
    if (!this.connection) this.search();
    const connection = await this.connection!;
    try {
      return await exchange((...call) => this.send(connection, ...call));
    } catch (failure) {
      if (failure instanceof BadDraft && connection === this.last) {
        this.distrusted.add(connection.address);
        this.search({ askedLast: connection.address });
      }
      throw failure;
    }
  }

  stop() {
    this.stopped = true;
  }

  /** A hidden page still tells of urgent announcements, but need not notice a dead host at once. */
  heartbeatMillis(): number {
    return this.options.isVisible() ? HEARTBEAT_MILLIS : SLOW_HEARTBEAT_MILLIS;
  }

  private async send<T>(
    to: Connection,
    method: string,
    path: string,
    body?: unknown,
    follower?: Follower,
  ): Promise<T> {
    const abort = new AbortController();
    this.underway.set(abort, { isStream: follower !== undefined });
    const request = requestWithin({ ...to, abort, onProgress: () => this.heard(to) });
    try {
      if (!follower) return await request<T>(method, path, body);
      follower.signal.addEventListener("abort", () => abort.abort());
      if (!follower.signal.aborted) await this.follow(to, request, path, follower);
      return undefined as T;
    } catch (failure) {
      if (isDiskFull(failure) && to === this.last) this.search({ askedLast: to.address });
      if (!isHostsFailure(failure)) throw failure;
      if (to === this.last && !abort.signal.aborted) this.search();
      // The user need not hear of a loss that another home server makes good.
      if (this.homes.spare && this.searching) await this.connection;
      if (failure instanceof StreamEnded && !(this.homes.spare && to !== this.last)) throw failure;
      throw new (to === this.last ? Error : Moved)("The host is gone.");
    } finally {
      this.underway.delete(abort);
    }
  }

  private async follow(to: Connection, request: Request, path: string, follower: Follower) {
    const take = (line: Line) => {
      if (to === this.last) this.noteCondition(to, line["chat.harbor.host"]);
      return follower.take(line);
    };
    const patience = this.homes.spare ? SPARE_PATIENCE_MILLIS : HEARTBEAT_PATIENCE_MILLIS;
    this.silence = { millis: follower.heartbeatMillis + patience };
    this.awaitSign(Math.max(this.silence.millis, OPENING_ROUND_TRIPS * this.roundTripMillis));
    try {
      await request("GET", path, undefined, { ...follower, take });
    } finally {
      clearTimeout(this.silence?.timer);
      this.silence = undefined;
    }
  }

  /** A part of any answer counts, since on a thin line a heartbeat waits behind those. */
  private heard(from: Connection) {
    if (from !== this.last || !this.silence) return;
    this.signsOfLife++;
    this.awaitSign(this.silence.millis);
  }

  private awaitSign(millis: number) {
    this.isSilent = false;
    clearTimeout(this.silence!.timer);
    this.silence!.timer = setTimeout(() => {
      this.isSilent = true;
      this.search();
    }, millis);
  }

  private noteCondition(connection: Connection, condition: Line["chat.harbor.host"]) {
    if (condition) this.current.value = { ...this.current.value!, ...condition };
    if (condition?.leaving && this.leaving !== connection) void this.leaveSoon(connection);
    if (this.searching || this.tended === connection || since(this.tendedAt) < TEND_EVERY_MILLIS)
      return;
    this.tendedAt = Date.now();
    void this.tend(connection, this.current.value?.fitness ?? WELL);
    this.prepareSpare(connection).catch(() => {});
  }

  private async leaveSoon(connection: Connection) {
    this.leaving = connection;
    await pause(LEAVING_MILLIS_MAX * Math.random());
    this.leaving = undefined;
    if (connection === this.last) this.search();
  }

  /** Signs in at another home server beforehand, and moves there if that evens out a crowd. */
  private async prepareSpare(connection: Connection) {
    const spare = await this.homes.look(this.current.value!);
    if (!spare || this.stopped || this.distrusted.has(spare.address)) return;

    const { address, isDue } = spare;
    if (!(await this.knock(address, ASKING_PATIENCE_MILLIS)))
      await this.describe(address, await this.logInAt(address), JOIN_PATIENCE_MILLIS);
    if (isDue && connection === this.last) this.search({ askedLast: connection.address });
  }

  /** Leaves a host that answers for a fitter one, or else gives it what it has missed. */
  private async tend(connection: Connection, fitness: number) {
    this.tended = connection;
    try {
      const fitter = await this.fitterThan(connection, fitness);
      if (connection !== this.last) return;
      if (fitter !== undefined)
        return this.search({ preferred: fitter, askedLast: connection.address });
      const { uploader } = this.signer;
      await uploader.followUp(joining(connection)).catch(unlessDiskFull);
      if (fitness >= WELL) await uploader.askWhatIsAtHome(joining(connection));
    } catch {
      if (connection === this.last) this.search();
    } finally {
      if (this.tended === connection) this.tended = undefined;
    }
  }

  /** A host that answers may still be hung, full or cut off. The address of a better one, if any. */
  private async fitterThan({ address }: Connection, fitness: number): Promise<string | undefined> {
    const present = { fitness, since: Date.now() };
    if (fitness >= WELL) this.unwell = undefined;
    else if (fitness < (this.unwell?.fitness ?? WELL)) this.unwell = present;
    const patience = fitness < ALONE ? TEND_EVERY_MILLIS : this.cutOffPatience;
    if (!this.unwell || since(this.unwell.since) < patience) return undefined;
    this.unwell = present;
    // The home servers are listed last.
    const others = this.addresses()
      .filter((each) => each !== address && !this.distrusted.has(each))
      .filter((each, _, all) => each === all.at(-1) || Math.random() * all.length < ASKED_HOSTS);
    const all = await Promise.all(others.map(fitnessAt));
    const best = Math.max(...all);
    // Drawn, so that a hall's pages do not all go to one host.
    const fittest = others.filter((_, index) => all[index] === best);
    return best > fitness ? fittest[Math.floor(Math.random() * fittest.length)] : undefined;
  }

  /**
   * Chromium asks the user before a page that came from the internet may call the venue's network.
   * This has it ask now, and not when the host has failed.
   */
  greetOthers() {
    for (const address of this.addresses()) void fitnessAt(address);
  }

  /** Of all the venue's hosts. */
  addresses(): string[] {
    return addressesOn(this.options.shelf);
  }

  private async describe(address: string, token: string | undefined, millis: number) {
    const info = await shortRequest({ address, token }, millis)<HostInfo>("GET", `${HARBOR}/host`);
    // The page's security policy allows only the hosts that its origin names.
    if (address === ORIGIN) this.options.shelf.put("hosts", info.hosts);
    return info;
  }

  /** Until every host has failed once, requests wait. After that they fail at once. */
  private search({
    askedLast,
    preferred = this.last?.address ?? ORIGIN,
  }: { askedLast?: string; preferred?: string } = {}) {
    if (this.searching) return;
    this.searching = true;
    const addresses = this.addresses();
    const untried = new Set(addresses);
    const { spare } = this.homes;
    let noteSpareFailed = () => {};
    const spareFailed = new Promise<void>((note) => (noteSpareFailed = note));
    let over = false;
    let turn: Promise<unknown> = Promise.resolve();
    this.connection = new Promise((found, failed) => {
      const end = (result: Promise<Connection>) => {
        over = true;
        result.then(found, failed);
        this.connection = result;
      };
      const tryHost = async (address: string) => {
        // One host may answer at two addresses, and must not get the page back by the other.
        const isLastResort = address === askedLast || this.distrusted.has(address);
        if (isLastResort && addresses.length > 1) await pause(ASKING_PATIENCE_MILLIS);
        if (address !== preferred && address !== spare) {
          // A spare that is slow has a crowd at its door, and sign-ins at the next would only add to it.
          if (this.homes.has(address))
            await Promise.race([spareFailed, pause(ASKING_PATIENCE_MILLIS)]);
          else await pause(spare ? SPARE_HEAD_START_MILLIS : HEAD_START_MILLIS);
        }
        for (let failures = 0; !over && !this.stopped; failures++) {
          const signs = this.signsOfLife;
          try {
            const patience = ASKING_PATIENCE_MILLIS * (1 + (failures % 3));
            const token = await this.knock(address, patience);
            // In turns, so that the page signs in to one host and not to all.
            const attempt = turn.then(async () => {
              if (!over) end(Promise.resolve(await this.join(address, token)));
            });
            turn = attempt.catch(() => {});
            await attempt;
          } catch (failure) {
            if (over) return;
            if (
              failure instanceof Refusal &&
              (failure.errcode === "CHAT.HARBOR_REVOKED" || provesEnd(failure, this.options.device))
            ) {
              const { errcode, message, body } = failure;
              this.abort(() => true);
              return end(
                Promise.reject(new Refusal(401, errcode, message, undefined, undefined, body)),
              );
            }
            // One that sends its pages away still serves their streams, and so does a slow one.
            const serves =
              failure instanceof Refusal ? spare : this.signsOfLife > signs && !this.isSilent;
            if (address === preferred && !serves) this.abort(({ isStream }) => isStream);
            if (address === spare) noteSpareFailed();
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
      await this.describe(address, token, millis);
      return token;
    } catch (failure) {
      if (failure instanceof Refusal && failure.status === 401) return undefined;
      throw failure;
    }
  }

  private async logInAt(address: string): Promise<string> {
    const token = (await logIn(this.options.device, joining({ address }))).access_token;
    if (address === ORIGIN) this.options.originToken.set(token);
    else this.tokens.set(address, token);
    return token;
  }

  private async join(address: string, token: string | undefined): Promise<Connection> {
    token ||= await this.logInAt(address);
    // A stream that is still open goes on as this connection's.
    const connection = token === this.last?.token ? this.last : { address, token };
    // A host with a full disk can still be read from.
    await this.signer.uploader.uploadAll(joining(connection), address).catch(unlessDiskFull);
    const askedAt = Date.now();
    this.current.value = await this.describe(address, token, JOIN_PATIENCE_MILLIS);
    this.roundTripMillis = Math.min(since(askedAt), JOIN_PATIENCE_MILLIS);
    this.homes.arrive(address, this.current.value, this.addresses());
    if (token !== this.last?.token) this.abort(() => true);
    // The host answers, so it is the stream's connection that has died.
    else if (this.isSilent) this.abort(({ isStream }) => isStream);
    [this.last, this.searching] = [connection, false];
    this.visit++;
    return connection;
  }

  private abort(which: (request: { isStream: boolean }) => boolean) {
    for (const [abort, request] of this.underway) if (which(request)) abort.abort();
  }
}

type Host = { address: string; token?: string };

/** The choice of a host waits for these, so no host may draw them out. */
const shortRequest = (host: Host, millis: number) =>
  requestWithin({ ...host, millis, isShort: true });

const joining = (host: Host) => shortRequest(host, JOIN_PATIENCE_MILLIS);

const conditionAt = (address: string): Promise<Condition> =>
  shortRequest({ address }, ASKING_PATIENCE_MILLIS)<Condition>(
    "GET",
    `${HARBOR}/host/fitness`,
  ).catch(() => ({}));

const fitnessAt = async (address: string) =>
  Math.min(WELL, Number((await conditionAt(address)).fitness) || 0);

/** The clock may have been set back. */
const since = (time: number) => Math.abs(Date.now() - time);

const isDiskFull = (failure: unknown) => failure instanceof Refusal && failure.status === 507;

function unlessDiskFull(failure: unknown) {
  if (!isDiskFull(failure)) throw failure;
}

/** No answer; or that of a machine that does not know the token, or is not in charge. */
const isHostsFailure = (failure: unknown) =>
  !(failure instanceof Refusal) ||
  failure.status === 401 ||
  failure.errcode === "CHAT.HARBOR_STANDBY";
