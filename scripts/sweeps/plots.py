"""Draws a sweep as SVG: a panel for each figure, the median of the seeds as a line, and all of them as a band."""

import math
from xml.sax.saxutils import escape

from .figures import COLUMNS, brief, spread

WIDTH, HEIGHT, ACROSS = 300, 210, 3
LEFT, RIGHT, TOP, BOTTOM, HEAD = 54, 24, 30, 42, 54
COLOURS = {"baseline": "#b36b00", "current": "#1558b0"}
DASHES = {"baseline": "5 3", "current": "none"}


class Axis:
    def __init__(self, ticks, logarithmic):
        self.ticks = ticks
        self.scale = math.log if logarithmic else float

    @classmethod
    def over(cls, values):
        """From zero, so that flat looks flat; in decades only where that would hide the small values."""
        low, high = min(values, default=1), max(values, default=1) or 1
        if low > 0 and high > 25 * low:
            return cls([10 ** e for e in range(math.floor(math.log10(low)), math.ceil(math.log10(high)) + 1)], True)
        power = 10 ** math.floor(math.log10(high / 5))
        step = next(power * factor for factor in (1, 2, 5, 10) if power * factor >= high / 5)
        return cls([i * step for i in range(math.ceil(high / step) + 1)], False)

    def share(self, value):
        low, high = self.scale(self.ticks[0]), self.scale(self.ticks[-1])
        return min(1, (self.scale(value) - low) / (high - low))


def text(x, y, words, more=""):
    return f'<text x="{x:.0f}" y="{y:.0f}" {more}>{escape(words)}</text>'


def panel(sweep, title, spreads):
    """spreads: for each series and point, the best, median and worst."""
    across = Axis(sweep.points, sweep.logarithmic)
    up = Axis.over([value for each in spreads.values() for three in each.values() for value in three if math.isfinite(value)])

    def x(point):
        return LEFT + across.share(point) * (WIDTH - LEFT - RIGHT)

    def y(value):
        return HEIGHT - BOTTOM - up.share(value) * (HEIGHT - TOP - BOTTOM)

    def path(points, which):
        return " ".join(f"{x(point):.0f},{y(three[which]):.1f}" for point, three in points)

    yield text(LEFT, TOP - 14, title, 'font-weight="bold"')
    yield text((LEFT + WIDTH - RIGHT) / 2, HEIGHT - 10, sweep.axis, 'text-anchor="middle" fill="#666"')
    for tick in up.ticks:
        yield f'<path d="M{LEFT} {y(tick):.0f}H{WIDTH - RIGHT}" stroke="#e2e2e2"/>'
        yield text(LEFT - 7, y(tick) + 4, brief(tick), 'text-anchor="end"')
    for tick in across.ticks:
        yield text(x(tick), HEIGHT - BOTTOM + 16, brief(tick), 'text-anchor="middle"')
    for name, each in spreads.items():
        points, colour = list(each.items()), COLOURS[name]
        if not points:
            continue
        yield f'<polygon points="{path(points, 0)} {path(points[::-1], 2)}" fill="{colour}" opacity=".16"/>'
        yield f'<polyline points="{path(points, 1)}" fill="none" stroke="{colour}" stroke-width="2" stroke-dasharray="{DASHES[name]}"/>'
        for point, (_, median, worst) in points:
            if math.isfinite(median):
                yield f'<circle cx="{x(point):.0f}" cy="{y(median):.1f}" r="2.5" fill="{colour}"/>'
            if math.isinf(worst):
                yield text(x(point), TOP + 5, "×", f'text-anchor="middle" font-size="18" fill="{colour}"')


def draw(sweep, series):
    """series: the sweep's rows, for "baseline" and "current"."""
    def spreads(column):
        return {name: {point: found for point in sweep.points if (found := spread([row for row in rows if row["point"] == point], column))}
                for name, rows in series.items()}

    legend = [text(ACROSS * WIDTH - RIGHT, 42, "Line: the median seed. Band: best to worst. ×: a seed never got there.", 'text-anchor="end" fill="#666"')]
    for i, (name, rows) in enumerate(series.items()):
        legend.append(f'<path d="M{12 + 170 * i} 38h24" stroke="{COLOURS[name]}" stroke-width="2" stroke-dasharray="{DASHES[name]}"/>')
        legend.append(text(42 + 170 * i, 42, f"{name}, {rows[0]['commit']}"))
    return sheet(sweep.title, legend, [panel(sweep, COLUMNS[column].title, spreads(column)) for column in sweep.panels])


def sheet(title, legend, panels):
    width, height = ACROSS * WIDTH, HEAD + HEIGHT * math.ceil(len(panels) / ACROSS)
    shapes = [f'<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 {width} {height}" font-family="sans-serif" font-size="11" fill="#222">',
              f'<rect width="{width}" height="{height}" fill="#fff"/>',
              text(12, 22, title, 'font-size="15" font-weight="bold"'), *legend]
    for i, each in enumerate(panels):
        shapes += [f'<g transform="translate({i % ACROSS * WIDTH} {HEAD + i // ACROSS * HEIGHT})">', *each, "</g>"]
    return "\n".join(shapes) + "\n</svg>\n"
