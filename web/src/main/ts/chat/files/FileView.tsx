import { decode, isBlurhashValid } from "blurhash";
import { useLayoutEffect, useRef, useState } from "preact/hooks";
import { android } from "../../common/android";
import { t } from "../../common/i18n";
import type { Session } from "../model/Session";
import { Dialog } from "../ui/Dialog";
import { Icon } from "../ui/Icon";
import { sizeOf } from "../ui/words";
import { type Attachment, isPicture, mediaIdOf } from "./attachment";
import { type Fetched, useAddress, useFile } from "./useFile";

/** A larger picture is fetched only when it is tapped, as any other file is. */
const UNASKED_BYTES_MAX = 2 << 20;
const BLUR_SIDE = 32;

interface Props {
  session: Session;
  file: Attachment;
  /** The message's. */
  text: string;
}

/** A picture, which is a blur until it has come; or a file to fetch and save. */
export function FileView({ session, file, text }: Props) {
  const [tapped, setTapped] = useState(false);
  const [isOpen, setOpen] = useState(false);
  // As a step in the history, so that Back closes the picture and not the room.
  const open = () => {
    history.pushState({ ...history.state, isOverlay: true }, "");
    addEventListener("popstate", () => setOpen(false), { once: true });
    setOpen(true);
  };
  const close = () => {
    setOpen(false);
    history.back();
  };
  const [isBroken, setBroken] = useState(false);
  const wanted = tapped || (isPicture(file) && file.size <= UNASKED_BYTES_MAX);
  const fetched = useFile(session.files, file, wanted, tapped);
  const address = useAddress(fetched.blob);
  const name = file.name || text;
  const note = noteOn(file, fetched, wanted, tapped);
  // Android's WebView saves nothing, but hands an address of another origin to the browser.
  const path = `/_matrix/media/v3/download/harbor/${mediaIdOf(file)}/${encodeURIComponent(name)}`;
  const link = android
    ? { href: `http://localhost:${location.port}${path}` }
    : { href: address, download: name };
  const save = (
    <a class="file-save" {...link}>
      {t("Save ({size})", { size: sizeOf(file.size) })}
    </a>
  );
  if (!isPicture(file) || isBroken || fetched.isUnfit) {
    return (
      <div class="file-card">
        <Icon name="clip" />
        <bdi>{name}</bdi>
        {address ? save : <button onClick={() => setTapped(true)}>{note}</button>}
      </div>
    );
  }
  // Its place is kept from the start, so that nothing moves when it comes.
  const ratio = file.width && file.height ? file.width / file.height : 4 / 3;
  return (
    <>
      <button
        class="picture"
        style={{ aspectRatio: `${Math.min(3, Math.max(0.75, ratio))}` }}
        onClick={() => (address ? open() : setTapped(true))}
      >
        {address ? (
          <img src={address} alt={t("Picture: {name}", { name })} onError={() => setBroken(true)} />
        ) : (
          <>
            <Blur hash={file.preview} />
            <span class="unseen">{t("Picture: {name}", { name })}</span>
            <span class="picture-note">{note}</span>
          </>
        )}
      </button>
      {isOpen && (
        <Dialog title={name} onClose={close}>
          <img class="whole-picture" src={address} alt={text} />
          {save}
        </Dialog>
      )}
    </>
  );
}

function noteOn(file: Attachment, state: Fetched, wanted: boolean, tapped: boolean): string {
  if (state.isDamaged) return t("Damaged, and cannot be opened");
  if (state.refusal) return state.refusal;
  const size = sizeOf(file.size);
  const share = Math.floor((100 * (state.received ?? 0)) / file.size) / 100;
  if (state.bluetooth)
    return t("{share, number, percent} of {size}, slowly over Bluetooth", { share, size });
  if (state.received) return t("{share, number, percent} of {size}", { share, size });
  if (wanted && state.received === undefined) return t("Loading");
  return tapped ? t("Looking for a device that has it") : t("Fetch {size}", { size });
}

function Blur({ hash }: { hash: string }) {
  const canvas = useRef<HTMLCanvasElement>(null);
  useLayoutEffect(() => {
    if (!isBlurhashValid(hash).result) return;
    const pixels = new ImageData(BLUR_SIDE, BLUR_SIDE);
    pixels.data.set(decode(hash, BLUR_SIDE, BLUR_SIDE));
    canvas.current!.getContext("2d")!.putImageData(pixels, 0, 0);
  }, [hash]);
  return <canvas ref={canvas} width={BLUR_SIDE} height={BLUR_SIDE} />;
}
