// i18n-ignore
const CONTROLS = "button, a[href], summary, input[type=radio], label.choice";
const DRAG_PIXELS = 8;

/**
 * News moves things on the screen at any moment. A browser drops a click whose control has moved
 * away between the press and the release, so the pressed control captures the pointer. Dragging the
 * pointer off still cancels.
 */
export function holdPressedControls() {
  addEventListener("pointerdown", (press) => {
    const control = (press.target as Element).closest?.(CONTROLS);
    if (!control || press.pointerType !== "mouse" || press.button !== 0) return;
    const letGoIfDragged = ({ clientX, clientY }: PointerEvent) => {
      if (Math.hypot(clientX - press.clientX, clientY - press.clientY) < DRAG_PIXELS) return;
      control.releasePointerCapture(press.pointerId);
    };
    control.setPointerCapture(press.pointerId);
    addEventListener("pointermove", letGoIfDragged);
    addEventListener("pointerup", () => removeEventListener("pointermove", letGoIfDragged), {
      once: true,
    });
  });
}
