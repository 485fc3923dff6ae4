import type { Refusal } from "../../common/api";
import { unlessDamaged } from "../sealing/Epoch";
import { kindOf } from "./drafts";
import { type DeviceKey, fromBase64, SIGNATURE_BYTES, statement, verify } from "./signing";

export const ENDED = "CHAT.HARBOR_ENDED";

/** A revocation's reason follows its header and its clock. */
const [REASON_AT, OVER] = [7, 4];

/** Whether the venue's key has ended the event. No host's word is enough to have a browser emptied. */
export function provesEnd({ errcode, body }: Refusal, device: Pick<DeviceKey, "venue">): boolean {
  const isProved = () => {
    const end = fromBase64((body as Record<string, string>)["chat.harbor.end"]!);
    const venue = fromBase64(device.venue);
    const claim = statement("event", venue, end.subarray(0, -SIGNATURE_BYTES));
    return (
      kindOf(end) === "revocation" &&
      end[REASON_AT] === OVER &&
      verify(end.subarray(-SIGNATURE_BYTES), claim, venue)
    );
  };
  return errcode === ENDED && unlessDamaged(isProved) === true;
}
