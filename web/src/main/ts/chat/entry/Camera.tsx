import { useEffect, useRef } from "preact/hooks";
import { t } from "../../common/i18n";
import { readFrame } from "./scanning";
import { pause } from "../model/requests";

const FRAME_MILLIS = 120;

interface Props {
  onCode: (text: string) => void;
  onFailure: () => void;
}

/** Shows what the back camera sees, until that is a QR code. */
export function Camera({ onCode, onFailure }: Props) {
  const screen = useRef<HTMLVideoElement>(null);
  useEffect(() => {
    let wanted = true;
    async function watch(video: HTMLVideoElement) {
      const stream = await navigator.mediaDevices.getUserMedia({
        video: { facingMode: "environment", width: { ideal: 1280 } },
      });
      try {
        video.srcObject = stream;
        while (wanted) {
          const text = await readFrame(video);
          if (text && wanted) return onCode(text);
          await pause(FRAME_MILLIS);
        }
      } finally {
        for (const track of stream.getTracks()) track.stop();
      }
    }
    watch(screen.current!).catch(() => wanted && onFailure());
    return () => {
      wanted = false;
    };
  }, []);
  return (
    <div class="entry-camera">
      <video ref={screen} autoPlay muted playsInline aria-label={t("Camera")} />
    </div>
  );
}
