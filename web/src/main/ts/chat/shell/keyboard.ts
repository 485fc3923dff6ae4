/**
 * Safari makes room for its keyboard by pushing the page's top out of sight, banners and all. This
 * tells the styles which part of the page can be seen. Returns the way to stop.
 */
export function followKeyboard(): () => void {
  const { style } = document.documentElement;
  const visible = window.visualViewport;
  const measure = () => {
    // Whoever has zoomed in wants to pan over the page as it is.
    const isCovered =
      visible!.scale < 1.01 && visible!.height < document.documentElement.clientHeight - 1;
    style.setProperty("--visible-top", isCovered ? `${visible!.offsetTop}px` : null);
    style.setProperty("--visible-height", isCovered ? `${visible!.height}px` : null);
  };
  const kinds = ["resize", "scroll"];
  for (const kind of kinds) visible?.addEventListener(kind, measure);
  return () => kinds.forEach((kind) => visible?.removeEventListener(kind, measure));
}
