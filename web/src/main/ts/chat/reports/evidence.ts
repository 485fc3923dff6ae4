/** Messages as their authors signed them, so that neither a reporter nor a host can make one up. */
import { HARBOR } from "../../common/api";
import { type Attachment, attachmentIn } from "../files/attachment";
import type { RoomEvent } from "../model/events";
import { roomPath } from "../model/requests";
import type { Session } from "../model/Session";
import { idOfSigned, parse, VERSION } from "../roaming/drafts";
import { hexOf, textIn, userOf } from "../roaming/intents";
import { fromBase64, toBase64 } from "../roaming/signing";
import { Auditor } from "../sealing/Auditor";
import { fillContent } from "../sealing/bodies";
import { openWith, shareOf, unlessDamaged } from "../sealing/Epoch";
import type { Report } from "./report";

/** Each takes three signature checks. */
const VERSIONS_MAX = 5;

/** One version of a message, which the reported person is proved to have written. */
export interface Exhibit {
  text: string;
  file?: Attachment;
  clock: number;
  isEdit: boolean;
  isPrivate: boolean;
}

/** A browser with its own key adds the posts' keys itself, since its host has none. */
export async function gather(session: Session, room: string, event: string): Promise<string> {
  const path = HARBOR + roomPath(room, "evidence", event);
  const { versions } = await session.request<{ versions: string[] }>("GET", path);
  const withKey = async (version: string) => {
    const signed = fromBase64(version.split(".")[0]!);
    const post = parse(signed);
    const [share, { hosts }] = [shareOf(post), session];
    if (!share || !hosts) return version;
    const { keys } = hosts.signer.sealer;
    const epoch = (await keys.find(hosts.request, room, [share])).get(share)!;
    const key = keys.keyOf(room, idOfSigned(signed), post, epoch);
    return typeof key === "string" ? version : version + toBase64(key);
  };
  return (await Promise.all(versions.map(withKey))).join();
}

/** Undefined stands for a version that does not verify. */
export function exhibitsOf(
  { evidence, subject, room = "", event = "" }: Report,
  venue: string,
): (Exhibit | undefined)[] {
  const auditor = new Auditor(venue);
  const check = (version: string) => {
    const [signed = "", enrolment = "", key = ""] = version.split(".");
    const post = auditor.signedByOneOf([auditor.genuine(enrolment)], signed);
    if (
      !post ||
      post.isStub ||
      userOf(post.user) !== subject ||
      !hexOf(room).startsWith(post.roomPrefix)
    )
      return undefined;
    const isPrivate = shareOf(post) !== undefined;
    const body = isPrivate ? openWith(fromBase64(key), post) : post.body;
    if (!body || !/^(message|edit|reaction)/.test(post.kind)) return undefined;
    const content: RoomEvent["content"] = {};
    fillContent(content, "message", body);
    const text = post.version === VERSION ? content.body! : textIn(post);
    const [id, isEdit] = [idOfSigned(fromBase64(signed)), post.kind === "edit"];
    return {
      id,
      message: isEdit ? post.target : id,
      text,
      file: attachmentIn(content),
      clock: post.clock,
      isEdit,
      isPrivate,
    };
  };
  const versions = evidence
    .split(",")
    .filter(Boolean)
    .slice(0, VERSIONS_MAX)
    .map((each) => unlessDamaged(() => check(each)));
  // Or one message could be shown, and the staff be led to delete another.
  const reported = versions.find((each) => each?.id === hexOf(event))?.message;
  return versions.map((each) => (each?.message === reported ? each : undefined));
}
