import { t } from "../../common/i18n";
import type * as Reader from "../../lazy/qr-reader";
import { BadBadge } from "./Badge";

// Not a literal in the import, so that the bundler leaves it out of the app.
const READER = "/qr-reader.js";
// A small copy hides noise and blur. A large one keeps a code that is far away.
const PHOTO_SIDES = [1024, 1600, 640, 2400];
// A sharp code can fail at one size and read at the next, so frames take these in turn.
const FRAME_SIDES = [1024, 1280, 900];

const reader = (): Promise<typeof Reader> => import(READER);

/** Browsers give a live camera to HTTPS and to localhost only. */
export const hasLiveCamera = () => isSecureContext && "mediaDevices" in navigator;

export async function readPhoto(file: Blob): Promise<string> {
  const { readQr } = await reader();
  const photo = new Image();
  photo.src = URL.createObjectURL(file);
  try {
    await photo.decode();
  } catch {
    throw new BadBadge(t("That file is not a picture."));
  } finally {
    URL.revokeObjectURL(photo.src);
  }
  for (const side of PHOTO_SIDES) {
    const text = readQr(pixels(photo, photo.naturalWidth, photo.naturalHeight, side), true);
    if (text) return text;
  }
  throw new BadBadge(t("No code was found in that photo. Hold the badge flat, and come closer."));
}

let frames = 0;

export async function readFrame(video: HTMLVideoElement): Promise<string | undefined> {
  const { readQr } = await reader();
  if (video.videoWidth === 0) return undefined;
  const side = FRAME_SIDES[frames++ % FRAME_SIDES.length]!;
  return readQr(pixels(video, video.videoWidth, video.videoHeight, side), false);
}

let canvas: HTMLCanvasElement | undefined;

function pixels(source: CanvasImageSource, width: number, height: number, side: number): ImageData {
  const scale = Math.min(1, side / Math.max(width, height));
  canvas ??= document.createElement("canvas");
  canvas.width = Math.ceil(width * scale);
  canvas.height = Math.ceil(height * scale);
  const context = canvas.getContext("2d", { willReadFrequently: true })!;
  context.fillStyle = "white";
  context.fillRect(0, 0, canvas.width, canvas.height);
  context.imageSmoothingQuality = "high";
  context.drawImage(source, 0, 0, canvas.width, canvas.height);
  const image = context.getImageData(0, 0, canvas.width, canvas.height);
  // The picture holds the badge's secret.
  canvas.width = 0;
  return image;
}
