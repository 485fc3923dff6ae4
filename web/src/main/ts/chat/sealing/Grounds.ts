import { Refusal } from "../../common/api";
import { t } from "../../common/i18n";
import { BEHIND, type Request } from "../model/requests";
import { newNeeds } from "../roaming/needs";
import type { Signer } from "../roaming/Signer";
import type { Told } from "./Auditor";

/** A host takes no more in one question. */
const ASKED_MAX = 1_024;
const HAND_OVER_EVERY_MILLIS = 30_000;

/**
 * The enrolments and invitations behind the readers whom the page has shown. It keeps them, and
 * brings them to a host that lacks them, so that moving drops no reader.
 */
export class Grounds {
  private handedOver = { host: "", at: -Infinity };

  constructor(
    private readonly room: string,
    private readonly signer: Pick<Signer, "log" | "uploader">,
  ) {}

  /**
   * A host's answer, once it holds all that the page has shown.
   *
   * @param shown the grounds of the last answer that was taken
   */
  async answerFrom(
    send: Request,
    ask: (grounds: string[]) => Promise<Told>,
    shown: string[],
  ): Promise<Told> {
    let told = await ask([]);
    if (told.unchanged) return told;
    const named = new Set(told.grounds);
    const dropped = shown.filter((id) => !named.has(id)).slice(0, ASKED_MAX);
    if (dropped.length > 0) told = await ask(dropped);
    if (told.lacks_grounds && (await this.handOver(send))) told = await ask(dropped);
    if (told.lacks_grounds && !told.caught_up)
      throw new Refusal(409, BEHIND, t("This node has not heard who reads this room now."));
    if (!told.unchanged) await this.keep(send, told);
    return told;
  }

  private async keep(send: Request, { enrolments, needs = [], more_needs }: Told) {
    const { log } = this.signer;
    const first = { needs: [...enrolments, ...needs], more_needs };
    await log.add([], await newNeeds(send, await log.needsIn(this.room), this.room, first));
  }

  /** False if this host has just had them. */
  private async handOver(send: Request): Promise<boolean> {
    const { uploader } = this.signer;
    const { host } = uploader;
    const isRecent = Math.abs(Date.now() - this.handedOver.at) < HAND_OVER_EVERY_MILLIS;
    if (isRecent && host === this.handedOver.host) return false;
    await uploader.uploadNeeds(send, this.room);
    this.handedOver = { host, at: Date.now() };
    return true;
  }
}
