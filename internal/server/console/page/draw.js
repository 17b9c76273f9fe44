// Numbers as text, and the drawing on canvases. Time runs to the right, one step a second.

const styles = getComputedStyle(document.documentElement);
export const colour = name => styles.getPropertyValue(`--${name}`).trim();

const compact = new Intl.NumberFormat("en", {notation: "compact", maximumSignificantDigits: 3});
export const whole = n => Math.round(n).toLocaleString("en");
export const brief = n => compact.format(n < 10 ? Math.round(n * 10) / 10 : n);
export const duration = us => us === undefined ? "–" : us < 1e3 ? `${us} µs` : us < 1e6 ? `${brief(us / 1e3)} ms` : `${brief(us / 1e6)} s`;
export function bytes(n) {
  const unit = Math.min(4, Math.floor(Math.log2(n || 1) / 10)), value = n / 1024 ** unit;
  return `${value.toFixed(unit && value < 10 ? 1 : 0)} ${["B", "KiB", "MiB", "GiB", "TiB"][unit]}`;
}

const axisHeight = 18;
const leastSteps = 30; // so that a short history is not stretched

// open clears a canvas, and fits it to its size on the screen.
function open(canvas) {
  const {width, height} = canvas.getBoundingClientRect(), pen = canvas.getContext("2d");
  [canvas.width, canvas.height] = [width * devicePixelRatio, height * devicePixelRatio];
  pen.scale(devicePixelRatio, devicePixelRatio);
  pen.font = `11px ${getComputedStyle(canvas).fontFamily}`;
  pen.textBaseline = "middle";
  return {pen, width, height};
}

function label(pen, text, x, y, align) {
  [pen.fillStyle, pen.textAlign] = [colour("dim"), align];
  pen.fillText(text, x, y);
}

// timeline labels the time axis, and returns where each of count steps begins.
function timeline(pen, left, right, y, count) {
  const steps = Math.max(count, leastSteps), step = (right - left) / steps, every = steps > 60 ? 30 : 10;
  for (let ago = 0; ago < steps - 2; ago += every) {
    label(pen, ago ? `−${ago} s` : "now", right - ago * step, y + axisHeight / 2 + 2, ago ? "center" : "right");
  }
  return i => right - (count - i) * step;
}

// chart draws series of equal length: {name, values}. A missing value leaves a gap.
export function chart(canvas, series, format, {logarithmic = false} = {}) {
  const {pen, width, height} = open(canvas), left = 48, top = 6, bottom = height - axisHeight;
  const most = Math.max(logarithmic ? 1000 : 10, ...series.flatMap(s => s.values.filter(Boolean)));
  const power = 10 ** Math.floor(Math.log10(most));
  const ticks = logarithmic ? [1e1, 1e2, 1e3, 1e4, 1e5, 1e6, 1e7].filter(t => t <= 10 * power).slice(-4)
    : [0, .5, 1].map(t => t * power * [1, 1.5, 2, 3, 4, 6, 8, 10].find(m => m * power >= most));
  const scale = logarithmic ? Math.log : v => v, low = scale(ticks[0]), high = scale(ticks.at(-1));
  const y = v => bottom - (bottom - top) * Math.max(0, scale(v) - low) / (high - low);
  for (const tick of ticks) {
    label(pen, format(tick), left - 8, y(tick), "right");
    pen.fillStyle = colour("line");
    pen.fillRect(left, Math.round(y(tick)), width - left, 1);
  }
  const x = timeline(pen, left, width, bottom, series[0].values.length);
  [pen.lineWidth, pen.lineJoin] = [1.6, "round"];
  for (const {name, values} of series.filter(s => s.values.some(Boolean))) {
    pen.beginPath();
    values.forEach((v, i) => v !== undefined && pen[values[i - 1] === undefined ? "moveTo" : "lineTo"](x(i + 1), y(v)));
    pen.strokeStyle = colour(name);
    pen.stroke();
  }
}

// These two are as in heat.go.
const levelsPerDoubling = 6, splitFlag = 0x80;
export const rateOf = cell => 2 ** ((cell & ~splitFlag) / levelsPerDoubling) - 1;

const ramp = [[22, 26, 48], [64, 38, 100], [140, 48, 112], [215, 84, 76], [246, 166, 58], [253, 238, 170]];
function shade(warmth) {
  const at = Math.min(Math.max(warmth, 0), .999) * (ramp.length - 1), i = Math.floor(at);
  return `rgb(${ramp[i].map((c, k) => Math.round(c + (ramp[i + 1][k] - c) * (at - i)))})`;
}

export function drawScale(canvas) {
  const {pen, width, height} = open(canvas);
  for (let x = 0; x < width; x++) {
    pen.fillStyle = shade(x / width);
    pen.fillRect(x, 0, 1, height);
  }
}

// drawHeat returns the rates at the ends of its scale, and a function from a point to its cell.
export function drawHeat(canvas, {rows, columns, cells: encoded}, chosen) {
  const {pen, width, height} = open(canvas), left = Math.min(172, width / 3), bottom = height - axisHeight;
  const cells = Uint8Array.from(atob(encoded), c => c.charCodeAt(0)), at = (column, row) => cells[column * rows.length + row];
  const levels = cells.map(c => c & ~splitFlag).filter(Boolean).sort();
  const hottest = Math.max(levels.at(-1) ?? 0, 4 * levelsPerDoubling);
  const typical = levels[levels.length >> 1] ?? 0; // it is drawn dark, so that only heat stands out
  const coolest = Math.max(0, Math.min(typical - levelsPerDoubling, hottest - 4 * levelsPerDoubling));
  const shades = Array.from({length: splitFlag}, (_, level) => level ? shade((level - coolest) / (hottest - coolest)) : "#10151b");
  const begins = timeline(pen, left, width, bottom, columns), x = column => Math.round(begins(column));
  const tall = bottom / rows.length, y = row => Math.round(row * tall);

  pen.fillStyle = shades[0];
  pen.fillRect(left, 0, width - left, bottom);
  const splits = new Path2D();
  rows.forEach((row, r) => {
    let bornAt = left;
    for (let c = 0; c < columns; c++) {
      pen.fillStyle = shades[at(c, r) & ~splitFlag];
      pen.fillRect(x(c), y(r), x(c + 1) - x(c), y(r + 1) - y(r));
      if (at(c, r) & splitFlag) {
        bornAt = x(c);
        splits.roundRect(bornAt - 3, y(r) - 3, 6, 6, 3);
      }
    }
    if (r > 0 && tall >= 3) { // the border between two ranges begins at their split
      pen.fillStyle = tall >= 8 ? "#000a" : "#0005";
      pen.fillRect(bornAt, y(r), width - bornAt, 1);
    }
    if (row.first === chosen && row.ranges === 1) {
      pen.fillStyle = colour("text");
      pen.fillRect(left - 5, y(r), 3, Math.max(3, tall));
    }
  });
  [pen.fillStyle, pen.strokeStyle, pen.lineWidth] = [colour("split"), colour("page"), 2];
  pen.stroke(splits);
  pen.fill(splits);

  pen.font = `11px ${colour("mono")}`;
  const fits = Math.floor((left - 10) / pen.measureText("m").width);
  for (let r = 0; r < rows.length && y(r) < bottom - 10; r += Math.ceil(26 / tall)) {
    const key = rows[r].start || "(first key)";
    label(pen, key.length > fits ? `…${key.slice(1 - fits)}` : key, left - 9, y(r) + 6, "right");
  }
  const locate = (px, py) => {
    const row = Math.floor(py / tall), column = Math.floor((px - begins(0)) / (begins(1) - begins(0)));
    return rows[row] && {row, column, cell: at(column, row)};
  };
  return {coolest: rateOf(coolest), hottest: rateOf(hottest), locate};
}
