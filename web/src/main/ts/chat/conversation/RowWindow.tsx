import { Component, createRef, type ComponentChildren, type RefObject } from "preact";
import { firstFrom } from "../model/events";

const ROW_USUAL_PX = 64;
const ROW_LEAST_PX = 36;
const SPARE_ROWS = 14;
const DRIFT_ROWS = 5;
const END_SLACK_PX = 4;
const REST_MILLIS = 150;

interface Props<Row extends { key: string }> {
  /** Sorted by key. */
  rows: readonly Row[];
  /** Must give one element, with the row's key as its own. */
  draw(row: Row, index: number): ComponentChildren;
  /** The key of the row to open at. Without it, it opens at the end. */
  initial?: string;
  /**
   * Called a moment after what is on the screen may have changed. `to` is not included.
   * @param scrolledBy what was on the screen at each step of a scroll since the last call
   */
  onView(from: number, to: number, atEnd: boolean, scrolledBy: Row[][]): void;
  label: string;
  /** Is given the list, for `goTo` and `goToEnd`. Preact sets no `ref` to a component. */
  handle: RefObject<RowWindow<Row> | null>;
  onKeyDown(event: KeyboardEvent): void;
}

/**
 * A long list, of which only the rows near the screen exist. Two spacers stand for the others.
 *
 * Its position is not a number of pixels but an *anchor*: a row, and where on the screen that is.
 * Whatever changes, the anchor is put back before the next paint, so it needs no scroll anchoring
 * of the browser's. Setting `scrollTop` would stop a fling on an iPhone, so during a scroll the
 * upper spacer takes up the difference, and it gets its proper height back at rest.
 */
export class RowWindow<Row extends { key: string }> extends Component<Props<Row>> {
  private readonly scroller = createRef<HTMLDivElement>();
  private readonly above = createRef<HTMLDivElement>();
  private readonly block = createRef<HTMLDivElement>();
  private readonly below = createRef<HTMLDivElement>();
  private readonly resizes = new ResizeObserver(() => this.hold());
  /** `bottom` is from the top of the page, so a growing header moves nothing. No anchor means: stay at the end. */
  private anchor = this.props.initial
    ? { key: this.props.initial, bottom: innerHeight / 2 }
    : undefined;
  private drawn = { rows: [] as readonly Row[], from: 0, to: 0, centre: 0 };
  private abovePx = 0;
  private knownScrollTop = 0;
  private scrolling: number | undefined;
  private viewing: number | undefined;
  private readonly scrolledBy: Row[][] = [];
  /** What was on the screen before a scroll. It is gone by the time that its first event comes. */
  private lastHeld: Row[] = [];

  /** Puts a row in the middle of the screen, and returns it once it is there. */
  goTo(key: string): Promise<Element | undefined> {
    const room = this.scroller.current!.clientHeight;
    this.leap({ key, bottom: this.top() + room / 2 });
    return new Promise((done) =>
      this.forceUpdate(() => {
        const row = this.element(this.indexOf(key));
        // A tall row is read from its top.
        const height = row?.clientHeight ?? 0;
        this.anchor = { key, bottom: this.top() + Math.max((room + height) / 2, height) };
        this.hold();
        done(row);
      }),
    );
  }

  goToEnd() {
    this.leap(undefined);
    this.forceUpdate();
  }

  componentDidMount() {
    this.props.handle.current = this;
    this.resizes.observe(this.scroller.current!);
    this.resizes.observe(this.block.current!);
    document.addEventListener("visibilitychange", this.viewSoon);
    this.hold();
  }

  componentDidUpdate() {
    this.hold();
  }

  componentWillUnmount() {
    this.props.handle.current = null;
    this.resizes.disconnect();
    document.removeEventListener("visibilitychange", this.viewSoon);
    clearTimeout(this.scrolling);
    clearTimeout(this.viewing);
  }

  render() {
    const { rows, draw, label, onKeyDown } = this.props;
    // A scroll's event may not have come yet, and this is the last sight of the old rows.
    this.follow();
    const reach = Math.ceil(innerHeight / 2 / ROW_LEAST_PX) + SPARE_ROWS;
    const centre = this.anchor ? this.indexOf(this.anchor.key) : rows.length;
    const to = Math.min(rows.length, centre + reach);
    const from = Math.max(0, to - 2 * reach);
    this.drawn = { rows, from, to, centre };
    return (
      <div
        class="window"
        ref={this.scroller}
        role="log"
        aria-live="off"
        aria-label={label}
        tabIndex={0}
        onScroll={this.onScroll}
        onKeyDown={onKeyDown}
      >
        <div class="window-above" ref={this.above} />
        <div class="window-rows" ref={this.block}>
          {rows.slice(from, to).map((row, i) => draw(row, from + i))}
        </div>
        <div ref={this.below} />
      </div>
    );
  }

  private readonly onScroll = () => {
    if (!this.follow()) return false;
    const centre = this.anchor ? this.indexOf(this.anchor.key) : this.props.rows.length;
    if (Math.abs(centre - this.drawn.centre) > DRIFT_ROWS) this.forceUpdate();
    this.viewSoon();
    return true;
  };

  private readonly onRest = () => {
    // On a slow phone this can come between a scroll and its event, and `hold` would undo that scroll.
    if (this.onScroll()) return;
    this.scrolling = undefined;
    this.hold();
  };

  private leap(anchor: typeof this.anchor) {
    clearTimeout(this.scrolling);
    this.scrolling = undefined;
    this.knownScrollTop = this.scroller.current!.scrollTop;
    this.anchor = anchor;
  }

  /** Takes a new anchor if the user has scrolled. */
  private follow(): boolean {
    const scroller = this.scroller.current;
    if (!scroller || scroller.scrollTop === this.knownScrollTop) return false;
    this.takeAnchor();
    this.scrolledBy.push(this.lastHeld.splice(0), this.rowsOnScreen());
    clearTimeout(this.scrolling);
    this.scrolling = setTimeout(this.onRest, REST_MILLIS);
    return true;
  }

  private takeAnchor() {
    const { scrollTop, scrollHeight, clientHeight } = this.scroller.current!;
    const { rows, from, to } = this.drawn;
    this.knownScrollTop = scrollTop;
    if (scrollHeight - scrollTop - clientHeight < END_SLACK_PX)
      return void (this.anchor = undefined);
    const [middle, block] = [
      this.top() + clientHeight / 2,
      this.block.current!.getBoundingClientRect(),
    ];
    let index: number;
    if (middle < block.top) index = from * (1 - (block.top - middle) / Math.max(1, this.abovePx));
    else if (middle > block.bottom) index = to + (middle - block.bottom) / ROW_USUAL_PX;
    else index = this.firstEndingBelow(middle);
    index = Math.max(0, Math.min(rows.length - 1, Math.floor(index)));
    const bottom = this.element(index)?.getBoundingClientRect().bottom ?? middle;
    this.anchor = rows[index] && { key: rows[index]!.key, bottom };
    // Thrown to the very top, where no row is drawn to measure.
    if (scrollTop <= 0 && from > 0) this.anchor = { key: rows[0]!.key, bottom: innerHeight };
  }

  /** Puts the anchor back where it was. */
  private hold() {
    const scroller = this.scroller.current!;
    const { rows, from, to } = this.drawn;
    // Hidden, as behind another pane on a phone.
    if (scroller.clientHeight === 0) return;
    this.below.current!.style.height = `${(rows.length - to) * ROW_USUAL_PX}px`;
    const absorbed = this.abovePx - this.drift();
    const absorbs = this.scrolling !== undefined && this.anchor && from > 0 && absorbed >= 0;
    this.abovePx = absorbs ? absorbed : from * ROW_USUAL_PX;
    this.above.current!.style.height = `${this.abovePx}px`;
    if (!this.anchor) scroller.scrollTop = scroller.scrollHeight;
    else if (Math.abs(this.drift()) >= 0.5) scroller.scrollTop += this.drift();
    this.knownScrollTop = scroller.scrollTop;
    // An end of the list is in the way.
    if (Math.abs(this.drift()) > 1) this.takeAnchor();
    this.lastHeld = this.rowsOnScreen();
    this.viewSoon();
  }

  private drift(): number {
    const row = this.anchor && this.element(this.indexOf(this.anchor.key));
    return row ? row.getBoundingClientRect().bottom - this.anchor!.bottom : 0;
  }

  private readonly viewSoon = () => {
    this.viewing ??= setTimeout(() => {
      this.viewing = undefined;
      if (this.scroller.current!.clientHeight === 0) return;
      this.props.onView(...this.onScreen(), !this.anchor, this.scrolledBy.splice(0));
    }, REST_MILLIS);
  };

  private rowsOnScreen(): Row[] {
    return this.drawn.rows.slice(...this.onScreen());
  }

  private onScreen(): [from: number, to: number] {
    const { top, bottom } = this.scroller.current!.getBoundingClientRect();
    const to = Math.min(this.drawn.to, this.firstEndingBelow(bottom - ROW_LEAST_PX) + 1);
    return [this.firstEndingBelow(top + ROW_LEAST_PX / 2), this.anchor ? to : this.drawn.to];
  }

  private top(): number {
    return this.scroller.current!.getBoundingClientRect().top;
  }

  private firstEndingBelow(y: number): number {
    const elements = [...this.block.current!.children];
    return this.drawn.from + firstFrom(elements, y, (row) => row.getBoundingClientRect().bottom);
  }

  /** If the row has gone, the one after it. */
  private indexOf(key: string): number {
    const { rows } = this.props;
    return Math.min(
      rows.length - 1,
      firstFrom(rows, key, (row) => row.key),
    );
  }

  private element(index: number): Element | undefined {
    return this.block.current!.children[index - this.drawn.from];
  }
}
