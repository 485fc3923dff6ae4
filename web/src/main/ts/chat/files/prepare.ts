/** Makes a chosen file ready to send. Nothing of it has left the browser by then. */
import { gcm } from "@noble/ciphers/aes.js";
import { bytesToHex } from "@noble/hashes/utils.js";
import { encode } from "blurhash";
import { hashOf, ID_BYTES } from "../roaming/drafts";
import { shortened } from "../text/scripts";
import { Mistake } from "../ui/FormDialog";
import { type Attachment, FILE_BYTES_MAX, KEY_BYTES } from "./attachment";

const SIDE_MAX = 1_600;
const QUALITY = 0.8;
const PREVIEW_SIDE = 32;
/** A browser may not know the type of a camera's file. */
const PHOTO_NAME = /\.(jpe?g|png|webp|avif|hei[cf]|tiff?|dng)$/i;

export interface Prepared {
  attachment: Attachment;
  plain: Uint8Array<ArrayBuffer>;
  encrypted: Uint8Array;
  /** Whether it was drawn anew, so that it has only its pixels, and no place, time or camera. */
  isStripped: boolean;
}

export async function prepare(file: File): Promise<Prepared> {
  const isStripped = /^image\/(?!gif|svg)/.test(file.type) || PHOTO_NAME.test(file.name);
  const { blob, ...about } = isStripped
    ? await shrink(file)
    : { blob: file, name: file.name, width: 0, height: 0, preview: "" };
  if (blob.size > FILE_BYTES_MAX) throw new Mistake("A file can have 8 MB at most.");
  const plain = new Uint8Array(await blob.arrayBuffer());
  const key = crypto.getRandomValues(new Uint8Array(KEY_BYTES));
  const encrypted = gcm(key, new Uint8Array(12)).encrypt(plain);
  const attachment = {
    ...about,
    name: shortened(about.name, 200) || "file",
    hash: hashOf(encrypted).slice(0, 2 * ID_BYTES),
    size: encrypted.length,
    key: bytesToHex(key),
    type: blob.type.slice(0, 127),
  };
  return { attachment, plain, encrypted, isStripped };
}

async function shrink(file: File) {
  const image = new Image();
  image.src = URL.createObjectURL(file);
  try {
    await image.decode();
  } catch {
    throw new Mistake(
      "This browser cannot read that picture, and so cannot remove where it was taken. Save it as a JPEG first.",
    );
  } finally {
    URL.revokeObjectURL(image.src);
  }
  const { canvas } = drawn(image, SIDE_MAX);
  const small = drawn(canvas, PREVIEW_SIDE);
  const { data, width, height } = small.getImageData(0, 0, small.canvas.width, small.canvas.height);
  return {
    blob: (await new Promise<Blob | null>((done) => canvas.toBlob(done, "image/jpeg", QUALITY)))!,
    name: `${file.name.replace(/\.\w+$/, "")}.jpg`,
    width: canvas.width,
    height: canvas.height,
    preview: encode(data, width, height, 5, 5),
  };
}

function drawn(source: HTMLImageElement | HTMLCanvasElement, sideMax: number) {
  const scale = Math.min(1, sideMax / Math.max(source.width, source.height));
  const canvas = document.createElement("canvas");
  canvas.width = Math.max(1, Math.round(source.width * scale));
  canvas.height = Math.max(1, Math.round(source.height * scale));
  const pen = canvas.getContext("2d")!;
  // A JPEG has no transparency, and would show black there.
  pen.fillStyle = "white";
  pen.fillRect(0, 0, canvas.width, canvas.height);
  pen.imageSmoothingQuality = "high";
  pen.drawImage(source, 0, 0, canvas.width, canvas.height);
  return pen;
}
