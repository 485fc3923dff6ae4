/** Between a post's plain body (docs/protocol.md, 2.4) and its Matrix content. */
import { utf8ToBytes } from "@noble/hashes/utils.js";
import { t } from "../../common/i18n";
import { attachmentIn, contentWith, encodeAttachment, splitAttachment } from "../files/attachment";
import { Refusal } from "../../common/api";
import type { RoomEvent } from "../model/events";
import { type Kind, Reader, varint } from "../roaming/drafts";
import { HAS_OPTIONS, numberOf, userOf, wordsIn } from "../roaming/intents";
import { join } from "../roaming/signing";

type Content = RoomEvent["content"];

const TYPES = ["m.text", "m.notice", "m.emote"];
const MENTIONS_MAX = 32;
const bytesMaxOf = (kind: Kind) => (kind === "reaction" ? 64 : 8_000);
const utf8 = new TextDecoder("utf-8", { ignoreBOM: true, fatal: true });

/** What a node would have made of this request. */
export function bodyOf(kind: Kind, content: Content): Uint8Array {
  const text = utf8ToBytes(wordsIn(content));
  const mentioned = [...new Set(content["m.mentions"]?.user_ids)].map(numberOf);
  if (text.length > bytesMaxOf(kind) || mentioned.length > MENTIONS_MAX)
    throw new Refusal(413, "M_TOO_LARGE", t("That is too long. Make it shorter, and try again."));
  const file = encodeAttachment(attachmentIn(content));
  if (mentioned.length === 0) return join(file, text);
  const users = mentioned.sort((a, b) => a - b).flatMap(varint);
  return join(file, [HAS_OPTIONS, 0, mentioned.length], users, [0], text);
}

/** Completes a content that has only its relation. As on a node, nonsense reads as U+FFFD. */
export function fillContent(content: Content, kind: Kind, whole: Uint8Array) {
  try {
    const isMessage = kind !== "edit" && kind !== "reaction";
    const [file, body] = isMessage ? splitAttachment(whole) : [undefined, whole];
    const hasOptions = isMessage && body[0] === HAS_OPTIONS;
    const [options, text] = hasOptions ? splitOptions(body) : [undefined, body];
    if (text.length > bytesMaxOf(kind)) throw new RangeError();
    putWords(content, kind, utf8.decode(text));
    Object.assign(content, options, file && contentWith(file));
  } catch {
    putWords(content, kind, "\ufffd");
  }
}

export function putWords(content: Content, kind: Kind, words: string) {
  if (kind === "reaction") content["m.relates_to"] = { ...content["m.relates_to"], key: words };
  else if (kind === "edit") content["m.new_content"] = { body: words };
  else content.body = words;
}

function splitOptions(body: Uint8Array): [options: Content, text: Uint8Array] {
  const from = new Reader(body.subarray(1));
  const [type, users, room] = [from.u8(), from.list(from.varint), from.u8()];
  const isCanonical =
    type < TYPES.length &&
    room <= 1 &&
    type + users.length + room > 0 &&
    users.length <= MENTIONS_MAX &&
    users.every((user, i) => user > (users[i - 1] ?? -1) && user < 2 ** 31) &&
    from.at === 3 + users.flatMap(varint).length;
  if (!isCanonical) throw new RangeError();
  const mentions = users.length + room > 0 ? { user_ids: users.map(userOf) } : undefined;
  return [{ msgtype: TYPES[type], "m.mentions": mentions }, from.rest()];
}
