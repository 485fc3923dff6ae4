import { signal } from "@preact/signals";

/** Chrome's offer to install the app. It may come before the later screens, so this is apart. */
export const installation = signal<{ prompt(): Promise<unknown> }>();

export function awaitInstallation() {
  addEventListener("beforeinstallprompt", (event) => {
    event.preventDefault();
    installation.value = event as Event & { prompt(): Promise<unknown> };
  });
}
