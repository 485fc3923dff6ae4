import type { Session } from "../model/Session";

/** Gives the tab a stream whenever it is used. Returns the way to stop. */
export function followUse(session: Session): () => void {
  const following = new AbortController();
  const options = { signal: following.signal, capture: true };
  const seize = () => document.hidden || session.isStopped || session.lease.seize();
  for (const use of ["visibilitychange", "pointerdown", "keydown"])
    addEventListener(use, seize, options);
  addEventListener("pagehide", () => session.lease.release(), options);
  // She may be turning to another device, or closing the page.
  const upload = () => session.isStopped || session.account.upload();
  for (const leave of ["visibilitychange", "pagehide"]) addEventListener(leave, upload, options);
  const freezeOrResume = ({ type }: Event) => {
    session.lease.isFrozen = type === "freeze";
    session.lease.release();
    session.reconnect();
  };
  for (const type of ["freeze", "resume"]) document.addEventListener(type, freezeOrResume, options);
  seize();
  return () => following.abort();
}
