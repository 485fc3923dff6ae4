import { signal } from "@preact/signals";
import { storage } from "../chat/entry/storage";
import { pause } from "../chat/model/requests";
import { callUnlessSilent, HARBOR, Refusal } from "../common/api";
import { isBetter, Shown, type View } from "./view";

const GAP_MILLIS = 500;
/** A host that has lost power refuses nothing. */
const PATIENCE_MILLIS = 2_500;
const SURVEY_GAP_MILLIS = 2_000;
const STALE_MILLIS = 5_000;
/** The best fitness of a host that hears no other node. */
const ALONE = 2;
const HOSTS = "harbor.screen.hosts";

const isWithdrawal = (failure: unknown) =>
  failure instanceof Refusal && (failure.status === 403 || failure.errcode === "CHAT.HARBOR_ENDED");

/** Keeps reading a link at the best of the venue's hosts. It needs no session at any of them. */
export class Watcher {
  readonly view = signal<View | undefined>(undefined);
  readonly state = signal<"live" | "cut" | "unknown" | "withdrawn">("live");
  readonly host = signal(location.origin);
  private readonly shown = new Shown();
  private others: string[] = JSON.parse(storage.getItem(HOSTS) ?? "[]");
  private hasOthers = false;
  private isSurveying = false;

  constructor(private readonly link: string) {}

  async run() {
    for (let heardAt = Date.now(); !this.isOver(); await pause(GAP_MILLIS)) {
      const answer = await this.ask(this.host.value);
      if (this.isOver()) return;
      const view = answer instanceof Error ? undefined : answer;
      if (view) {
        heardAt = Date.now();
        this.shown.take(view, heardAt);
        this.view.value = this.shown.view;
        this.state.value = "live";
      } else if (Date.now() - heardAt > STALE_MILLIS) {
        const isUnknown = answer instanceof Refusal && answer.status === 404 && !this.view.value;
        this.state.value = isUnknown ? "unknown" : "cut";
      }
      if (!this.hasOthers) void this.learnOthers();
      if (!view || view.lacks.length > 0 || view.fitness <= ALONE) void this.survey(view);
    }
  }

  private isOver() {
    return this.state.value === "withdrawn";
  }

  /** One host's word that the link is withdrawn is enough: any other has not heard of it yet. */
  private async ask(host: string): Promise<View | Error> {
    const body = { link: this.link, seen: this.shown.seen };
    try {
      return await callUnlessSilent(PATIENCE_MILLIS, "POST", `${host}${HARBOR}/screen`, { body });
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
  private async survey(present: View | undefined) {
    if (this.isSurveying) return;
    this.isSurveying = true;
    let best = present;
    const hosts = new Set([location.origin, ...this.others]);
    hosts.delete(this.host.value);
    const tryHost = async (host: string) => {
      const answer = await this.ask(host);
      if (answer instanceof Error || !isBetter(answer, best)) return;
      [best, this.host.value] = [answer, host];
    };
    await Promise.all([...[...hosts].map(tryHost), pause(SURVEY_GAP_MILLIS)]);
    this.isSurveying = false;
  }
}
