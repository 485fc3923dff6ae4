/** Makes a chosen file ready to send. Nothing of it has left the browser by then. */
import { gcm } from "@noble/ciphers/aes.js";
import { bytesToHex } from "@noble/hashes/utils.js";
import { encode } from "blurhash";
import { t } from "../../common/i18n";
import { hashOf, ID_BYTES } from "../roaming/drafts";
import { shortened } from "../text/scripts";
import { Mistake } from "../ui/FormDialog";
import { type Attachment, FILE_BYTES_MAX, KEY_BYTES, PIXELS_MAX } from "./attachment";

const SIDE_MAX = 1_600;
/** A scrolled screenshot or a panorama stays legible, since its shorter side keeps so many pixels. */
const SHORTER_SIDE_MIN = 900;
/** What every browser's canvas can hold. */
const CANVAS_SIDE_MAX = 16_384;
const QUALITY = 0.8;
const PREVIEW_SIDE = 32;
const PHOTO_TYPE = /^image\/(p?jpe?g|png|webp|avif|hei[cf]|tiff|bmp|jxl)$/;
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
  const isPhoto = PHOTO_TYPE.test(file.type) || PHOTO_NAME.test(file.name);
  const isStripped = isPhoto && !(await isAnimated(file));
  const { blob, ...about } = isStripped
    ? await shrink(file)
    : { blob: file, name: file.name, width: 0, height: 0, preview: "" };
  if (blob.size > FILE_BYTES_MAX) throw new Mistake(t("A file can have 8 MB at most."));
  const plain = new Uint8Array(await blob.arrayBuffer());
  const key = crypto.getRandomValues(new Uint8Array(KEY_BYTES));
  const encrypted = gcm(key, new Uint8Array(12)).encrypt(plain);
  const attachment = {
    ...about,
    name: shortenedName(about.name) || "file",
    hash: hashOf(encrypted).slice(0, 2 * ID_BYTES),
    size: encrypted.length,
    key: bytesToHex(key),
    type: blob.type.slice(0, 127),
  };
  return { attachment, plain, encrypted, isStripped };
}

/** It keeps its extension, by which the reader's device will open it. */
export function shortenedName(name: string): string {
  const [, stem = "", extension = ""] = /^(.*?)((?:\.\w{1,8}){0,2})$/s.exec(name)!;
  return shortened(stem, 200 - extension.length) + extension;
}

/** A PNG, a WebP or an AVIF says so in its head. A canvas would keep only the first frame. */
export async function isAnimated(file: Blob): Promise<boolean> {
  const bytes = new Uint8Array(await file.slice(0, 8_192).arrayBuffer());
  const head = String.fromCharCode(...bytes);
  if (head.startsWith("\x89PNG")) return head.split("IDAT")[0]!.includes("\0\0\0\x08acTL");
  if (head.startsWith("WEBPVP8X", 8)) return (bytes[20]! & 2) !== 0;
  return head.startsWith("ftypavis", 4);
}

export function scaleOf(width: number, height: number): number {
  const [shorter, longer] = [Math.min(width, height), Math.max(width, height)];
  const legible = Math.max(SIDE_MAX / longer, SHORTER_SIDE_MIN / shorter);
  // A little less, since each side is rounded.
  const showable = 0.99 * Math.sqrt(PIXELS_MAX / (width * height));
  return Math.min(1, legible, showable, CANVAS_SIDE_MAX / longer);
}

async function shrink(file: File) {
  const image = new Image();
  image.src = URL.createObjectURL(file);
  try {
    await image.decode();
  } catch {
    throw new Mistake(
      t(
        "This browser cannot read that picture, and so cannot remove where it was taken. Save it as a JPEG first.",
      ),
    );
  } finally {
    URL.revokeObjectURL(image.src);
  }
  const { canvas } = drawn(image, scaleOf(image.width, image.height));
  const small = drawn(canvas, Math.min(1, PREVIEW_SIDE / Math.max(canvas.width, canvas.height)));
  const { data, width, height } = small.getImageData(0, 0, small.canvas.width, small.canvas.height);
  return {
    blob: (await new Promise<Blob | null>((done) => canvas.toBlob(done, "image/jpeg", QUALITY)))!,
    name: `${file.name.replace(/\.\w+$/, "")}.jpg`,
    width: canvas.width,
    height: canvas.height,
    preview: encode(data, width, height, 5, 5),
  };
}

function drawn(source: HTMLImageElement | HTMLCanvasElement, scale: number) {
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
