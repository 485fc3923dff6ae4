// Plays each floor of a report. FloorPlayer.java describes the data.
const WIDTH = 1040, HEIGHT_MAX = 560, MARGIN = 26, SPEED = 4;

/** The last of a list of [seconds, ...] that has come by then. */
const indexAt = (moments, t) => Math.max(0, moments.findLastIndex(moment => moment[0] <= t));
const holdsAt = (moments, t) => moments[indexAt(moments, t)][1] === 1;

function placeAt(path, t) {
  const i = indexAt(path, t), [t0, x0, y0] = path[i], [t1, x1, y1] = path[i + 1] ?? path[i];
  const part = t1 > t0 ? (t - t0) / (t1 - t0) : 0;
  return [x0 + part * (x1 - x0), y0 + part * (y1 - y0)];
}

/** Fits every place that anyone ever has into the canvas. */
function project(play) {
  const points = play.actors.flatMap(actor => actor.path);
  const extent = axis => points.reduce(
    ([low, high], point) => [Math.min(low, point[axis]), Math.max(high, point[axis])], [Infinity, -Infinity]);
  const [left, right] = extent(1), [top, bottom] = extent(2);
  const scale = Math.min(
    (WIDTH - 2 * MARGIN) / Math.max(right - left, play.range), (HEIGHT_MAX - 3 * MARGIN) / Math.max(bottom - top, 1));
  const indent = (WIDTH - scale * (right - left)) / 2;
  const toPixels = ([x, y]) => [indent + scale * (x - left), MARGIN + scale * (y - top)];
  return { scale, toPixels, height: Math.ceil(scale * (bottom - top) + 3 * MARGIN) };
}

function setUp(card) {
  const play = JSON.parse(card.dataset.play), { scale, toPixels, height } = project(play);
  const [canvas, button, slider, caption] = ['canvas', 'button', 'input', 'output'].map(tag => card.querySelector(tag));
  canvas.width = 2 * WIDTH;
  canvas.height = 2 * height;
  const pen = canvas.getContext('2d'), radius = play.actors.length > 300 ? 3.5 : 5;
  pen.scale(2, 2);

  function stroke(colour, width, trace) {
    pen.beginPath();
    trace();
    Object.assign(pen, { strokeStyle: colour, lineWidth: width });
    pen.stroke();
  }

  function draw(t) {
    const style = getComputedStyle(card), hue = name => style.getPropertyValue('--' + name);
    const message = play.messages.findLast(each => each.at <= t);
    const places = play.actors.map(actor => toPixels(placeAt(actor.path, t)));
    const connections = play.connections.filter(([, , from, to]) => from <= t && t <= to);
    pen.clearRect(0, 0, WIDTH, height);
    pen.globalAlpha = 0.45;
    stroke(hue('slate'), 1, () => connections.forEach(([one, other]) => {
      pen.moveTo(...places[one]);
      pen.lineTo(...places[other]);
    }));
    pen.globalAlpha = 1;
    const hasShown = at => at >= 0 && at <= t;
    play.actors.forEach((actor, i) => {
      if (!holdsAt(actor.here, t) || !holdsAt(actor.on, t)) return;
      const [x, y] = places[i], shownAt = message?.shown[i];
      const colour = hue(i === message?.sender ? 'pink' : shownAt === undefined ? 'slate' : hasShown(shownAt) ? 'blue' : 'orange');
      const framesPerSecond = actor.frames[Math.floor(t / play.sliceSeconds)] / play.sliceSeconds;
      if (framesPerSecond >= 1) {
        stroke(hue('teal'), 1.5, () => pen.arc(x, y, radius + 2 + Math.min(14, 1.5 * Math.sqrt(framesPerSecond)), 0, 7));
      }
      stroke(colour, 2, () => actor.gateway ? pen.rect(x - 7, y - 7, 14, 14) : pen.arc(x, y, radius - 1, 0, 7));
      pen.fillStyle = holdsAt(actor.pocket, t) ? hue('card') : colour;
      pen.fill();
    });
    stroke(hue('faint'), 2, () => {
      pen.moveTo(MARGIN, height - 6);
      pen.lineTo(MARGIN + scale * play.range, height - 6);
    });
    Object.assign(pen, { fillStyle: hue('faint'), font: '12px system-ui, sans-serif' });
    pen.fillText(`range: ${play.range} m`, MARGIN, height - 12);
    const readers = Object.values(message?.shown ?? {});
    caption.textContent = `${t.toFixed(1)} s · ${connections.length} connections` + (message
      ? ` · ${message.id}, sent ${(t - message.at).toFixed(1)} s ago, is shown by ${readers.filter(hasShown).length} of ${readers.length} members here`
      : '');
  }

  let timer = null;
  function toggle() {
    if (timer === null && +slider.value >= play.seconds) slider.value = 0;
    clearInterval(timer);
    timer = timer === null ? setInterval(step, 100 / SPEED) : null;
    button.textContent = timer === null ? 'Play' : 'Pause';
  }
  function step() {
    slider.stepUp();
    draw(+slider.value);
    if (+slider.value >= play.seconds) toggle();
  }
  button.onclick = toggle;
  slider.oninput = () => draw(+slider.value);
  slider.max = play.seconds;
  // It opens on a message that is half way through the crowd.
  const opening = play.messages[play.messages.length >> 1];
  const times = Object.values(opening?.shown ?? {}).filter(at => at >= 0).sort((a, b) => a - b);
  slider.value = Math.min(times[times.length >> 1] ?? 0, (opening?.at ?? 0) + 9);
  draw(+slider.value);
}

document.querySelectorAll('.floor').forEach(setUp);
