/** What a message says of its file, as Matrix has it and on the wire: see docs/files.md. */
import { bytesToHex, hexToBytes, utf8ToBytes } from "@noble/hashes/utils.js";
import type { RoomEvent } from "../model/events";
import { Reader, varint } from "../roaming/drafts";
import { join } from "../roaming/signing";

export const FILE_BYTES_MAX = 8 << 20;
/** Of a picture that is shown. A browser takes four bytes for each, however small the file is. */
export const PIXELS_MAX = 4_096 * 4_096;
export const [KEY_BYTES, TAG_BYTES] = [16, 16];

/** No text begins with this byte. */
const MARKER = 0xfc;
const BLURHASH = "xyz.amorgan.blurhash";
const ADDRESS = /^mxc:\/\/harbor\/([0-9a-f]{40})-(\d+)_([0-9a-f]{32})$/;
const utf8 = new TextDecoder("utf-8", { ignoreBOM: true, fatal: true });

export interface Attachment {
  /** Of the encrypted file, as is the size. */
  hash: string;
  size: number;
  key: string;
  type: string;
  width: number;
  height: number;
  /** A BlurHash, or empty. */
  preview: string;
  /** Empty if the message's text is the name. */
  name: string;
}

export const blobName = ({ hash, size }: Attachment) => `${hash}-${size}`;
export const mediaIdOf = (file: Attachment) => `${blobName(file)}_${file.key}`;

/** Only these are ever given to the browser as what they claim to be. An SVG can hold a script. */
export const isPicture = ({ type }: Attachment) =>
  /^image\/(jpeg|png|gif|webp|avif|\*)$/.test(type);

export const contentWith = (file: Attachment) => ({
  msgtype: isPicture(file) ? "m.image" : "m.file",
  url: `mxc://harbor/${mediaIdOf(file)}`,
  filename: file.name,
  info: { mimetype: file.type, w: file.width, h: file.height, [BLURHASH]: file.preview },
  "chat.harbor.upload_follows": true,
});

export function attachmentIn(content: RoomEvent["content"]): Attachment | undefined {
  const [, hash, size, key] = ADDRESS.exec(String(content.url)) ?? [];
  if (!hash || !key) return undefined;
  const { filename: name = "", info } = content as Partial<ReturnType<typeof contentWith>>;
  const usualType = content.msgtype === "m.image" ? "image/*" : "";
  const {
    mimetype: type = usualType,
    w: width = 0,
    h: height = 0,
    [BLURHASH]: preview = "",
  } = info ?? {};
  return { hash, size: Number(size), key, type, width, height, preview, name };
}

export function encodeAttachment(file: Attachment | undefined): Uint8Array {
  if (!file) return new Uint8Array();
  const sized = (text: string) => join(varint(utf8ToBytes(text).length), utf8ToBytes(text));
  return join(
    [MARKER, ...hexToBytes(file.hash), ...varint(file.size)],
    [...sized(file.type), ...hexToBytes(file.key), ...[file.width, file.height].flatMap(varint)],
    sized(file.preview),
    sized(file.name),
  );
}

/** Splits a message's plain body. It throws where a node would find the body unreadable. */
export function splitAttachment(body: Uint8Array): [Attachment | undefined, rest: Uint8Array] {
  if (body[0] !== MARKER) return [undefined, body];
  const from = new Reader(body.subarray(1));
  const upTo = (max: number) => {
    const value = from.varint();
    if (value > max) throw new RangeError();
    return value;
  };
  const text = (bytesMax: number) => utf8.decode(from.bytes(upTo(bytesMax)));
  const file = {
    hash: from.id(),
    size: upTo(FILE_BYTES_MAX + TAG_BYTES),
    type: text(127),
    key: bytesToHex(from.bytes(KEY_BYTES)),
    width: upTo(2 ** 31 - 1),
    height: upTo(2 ** 31 - 1),
    preview: text(166),
    name: text(1_024),
  };
  if (file.size < TAG_BYTES || encodeAttachment(file).length !== from.at + 1)
    throw new RangeError();
  return [file, from.rest()];
}

/** Splits off the file's hash and size, which stay in the clear in a sealed room. */
export function splitPrefix(body: Uint8Array): [prefix: Uint8Array, rest: Uint8Array] {
  const length = body[0] === MARKER ? body.findIndex((byte, at) => at > 20 && byte < 128) + 1 : 0;
  return [body.subarray(0, length), body.subarray(length)];
}
