import { signal } from "@preact/signals";
import { storage } from "../chat/entry/storage";
import { pause } from "../chat/model/requests";
import { callUnlessSilent, HARBOR, Refusal } from "../common/api";
import { type Answer, isBetter, Shown, type View } from "./view";

const GAP_MILLIS = 500;
/** A host that has lost power refuses nothing. */
const PATIENCE_MILLIS = 2_500;
const SURVEY_GAP_MILLIS = 2_000;
/** An alarm can be raised at a host that is cut off, so a screen whose own is well asks the others too. */
const WELL_SURVEY_GAP_MILLIS = 5_000;
const STALE_MILLIS = 5_000;
/** The fitness of a host that has a way to the home server. */
const WELL = 4;
const HOSTS = "harbor.screen.hosts";

const isWithdrawal = (failure: unknown) =>
  failure instanceof Refusal && ["M_FORBIDDEN", "CHAT.HARBOR_ENDED"].includes(failure.errcode);

const isWell = (view?: View) => !!view && view.lacks.length === 0 && view.fitness >= WELL;

/** Keeps reading a link at the best of the venue's hosts. It needs no session at any of them. */
export class Watcher {
  readonly view = signal<View | undefined>(undefined);
  readonly state = signal<"live" | "cut" | "unknown" | "withdrawn">("live");
  readonly host = signal(location.origin);
  private readonly shown = new Shown();
  private others: string[] = JSON.parse(storage.getItem(HOSTS) ?? "[]");
  private hasOthers = false;
  /** The last answer of the host that the screen is at, unless that has failed since. */
  private present?: View;
  private isSurveying = false;
  private surveyedAt = 0;

  constructor(private readonly link: string) {}

  async run() {
    for (let heardAt = Date.now(); !this.isOver(); await pause(GAP_MILLIS)) {
      const host = this.host.value;
      const answer = await this.ask(host);
      if (this.isOver()) return;
      if (host === this.host.value)
        this.present = answer instanceof Error ? undefined : answer.view;
      if (!(answer instanceof Error)) {
        heardAt = Date.now();
        this.shown.take(answer, heardAt);
        this.view.value = this.shown.view;
        this.state.value = "live";
      } else if (Date.now() - heardAt > STALE_MILLIS) {
        const isUnknown = answer instanceof Refusal && answer.status === 404 && !this.view.value;
        this.state.value = isUnknown ? "unknown" : "cut";
      }
      if (!this.hasOthers) void this.learnOthers();
      const isDue = Math.abs(Date.now() - this.surveyedAt) >= WELL_SURVEY_GAP_MILLIS;
      if (isDue || !isWell(this.present)) void this.survey();
    }
  }

  private isOver() {
    return this.state.value === "withdrawn";
  }

  /** One host's word that the link is withdrawn is enough: any other has not heard of it yet. */
  private async ask(host: string): Promise<Answer | Error> {
    const body = { link: this.link, seen: this.shown.seenFor(host) };
    try {
      const view = await callUnlessSilent<View>(
        PATIENCE_MILLIS,
        "POST",
        `${host}${HARBOR}/screen`,
        { body },
      );
      const answer = { host, seen: body.seen, view };
      this.shown.hear(answer);
      if (!this.isOver()) this.view.value = this.shown.view;
      return answer;
    } catch (failure) {
      if (isWithdrawal(failure)) [this.state.value, this.view.value] = ["withdrawn", undefined];
      return failure as Error;
    }
  }

  private async learnOthers() {
    const path = `${HARBOR}/host/others`;
    try {
      const { hosts } = await callUnlessSilent<{ hosts: string[] }>(
        PATIENCE_MILLIS,
        "GET",
        path,
        {},
      );
      [this.others, this.hasOthers] = [hosts, true];
      storage.setItem(HOSTS, JSON.stringify(hosts));
    } catch (failure) {
      // A phone's node has no others.
      this.hasOthers ||= failure instanceof Refusal && failure.status === 404;
    }
  }

  /** Beside the reading, so that hosts which are silent hold nothing up. */
  private async survey() {
    if (this.isSurveying) return;
    [this.isSurveying, this.surveyedAt] = [true, Date.now()];
    const hosts = new Set([location.origin, ...this.others]);
    hosts.delete(this.host.value);
    const tryHost = async (host: string) => {
      const answer = await this.ask(host);
      if (answer instanceof Error || isWell(this.present)) return;
      if (isBetter(answer.view, this.present))
        [this.present, this.host.value] = [answer.view, host];
    };
    await Promise.all([...[...hosts].map(tryHost), pause(SURVEY_GAP_MILLIS)]);
    this.isSurveying = false;
  }
}
