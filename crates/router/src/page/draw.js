// What the page's panels are made of. Everything enters the page as text nodes, never as markup.

const HISTORY_SECONDS = 120;
export const SOURCES = ["fast", "peer", "store", "computed"];
export const $ = (id) => document.getElementById(id);

export function element(tag, className, ...children) {
  const node = document.createElement(tag);
  node.className = className;
  node.append(...children);
  return node;
}

function shape(tag, attributes, ...children) {
  const node = document.createElementNS("http://www.w3.org/2000/svg", tag);
  for (const [name, value] of Object.entries(attributes)) node.setAttribute(name, value);
  node.append(...children);
  return node;
}

// Numbers

export const sum = (numbers) => numbers.reduce((a, b) => a + b, 0);
export const total = (counts) => sum(Object.values(counts));
export const whole = (n) => n.toLocaleString("en");
export const short = (n) => n.toLocaleString("en", { notation: "compact", maximumSignificantDigits: 3 });
export const percent = (part, all) => (all ? `${+((100 * part) / all).toFixed(1)}%` : "–");
export const plural = (n, noun) => `${whole(n)} ${noun}${n === 1 ? "" : "s"}`;

export function time(seconds) {
  if (seconds == null) return "–";
  if (seconds < 1) return `${+(seconds * 1000).toFixed(seconds < 0.01 ? 1 : 0)} ms`;
  if (seconds < 120) return `${+seconds.toFixed(1)} s`;
  return seconds < 7200 ? `${Math.round(seconds / 60)} min` : `${Math.round(seconds / 3600)} h`;
}

/** A time of day, from Unix seconds. */
export const clock = (seconds) => new Date(seconds * 1000).toLocaleTimeString("en-GB");
export const since = (then, now) => `${clock(then)} (${time(Math.max(1, now - then))})`;
export const words = (name) => name.replaceAll("_", " ");

// Building blocks

/** Changes only what differs, so that a click or a drag which is under way is not lost. */
function morph(parent, children) {
  children.forEach((child, i) => {
    const old = parent.childNodes[i];
    if (!old) parent.append(child);
    else if (old.isEqualNode(child)) return;
    else if (old.nodeName === "#text" && child.nodeName === "#text") old.data = child.data;
    else if (old.cloneNode().isEqualNode(child.cloneNode())) morph(old, [...child.childNodes]);
    else old.replaceWith(child);
  });
  while (parent.childNodes.length > children.length) parent.lastChild.remove();
}

/** Sets an element's content. */
export const write = (id, ...children) => morph($(id), [...element("div", "", ...children).childNodes]);

/** The same, unless the reader has selected some of it. It is then marked. */
export function fill(id, ...children) {
  const selection = getSelection();
  const isHeld = !selection.isCollapsed && selection.containsNode($(id), true);
  $(id).classList.toggle("held", isHeld);
  if (!isHeld) write(id, ...children);
}

/** A label, a track that is filled from `from` to `to` for each span, and a note. */
export function bar(label, hue, spans, note) {
  const marks = spans.map(([from, to]) => {
    const mark = element("div", hue);
    mark.style.left = `${100 * from}%`;
    mark.style.width = `${100 * (Math.min(1, to) - from)}%`;
    return mark;
  });
  const parts = [element("span", "", label), element("div", "track", ...marks), element("span", "quiet", note)];
  return element("div", "bar", ...parts);
}

/** Replaces a list's options only when they change, so that an open list stays open. */
export function suggest(id, values) {
  if ([...$(id).options].map((option) => option.value).join() === values.join()) return;
  $(id).replaceChildren(...values.map((value) => new Option(value, value)));
}

/** Each figure is [value, label, the class that colours its key]. */
export function figures(id, list) {
  const figure = ([value, label, hue]) =>
    element("span", "", element("b", "", value), hue ? element("i", hue) : "", label);
  fill(id, ...list.map(figure));
}

export function table(id, heads, rows, whenEmpty = "") {
  const cell = (tag, content, column) => {
    const node = element(tag, "", content);
    node.dataset.label = heads[column];
    return node;
  };
  const row = (tag, cells) => element("tr", "", ...cells.map((content, column) => cell(tag, content, column)));
  const body = rows.map((cells) => row("td", cells));
  fill(id, ...(rows.length ? [row("th", heads), ...body] : [element("caption", "quiet", whenEmpty)]));
}

/** An axis has ticks, and places a value between 0 (bottom) and 1 (top). */
export function linearAxis(highest) {
  const decade = 10 ** Math.floor(Math.log10(Math.max(highest, 2)));
  const top = decade * [2, 3, 4, 6, 8, 10].find((step) => step * decade >= highest);
  return { ticks: [0, top / 2, top], place: (value) => value / top, format: short };
}

/** From all down to a round share that is no more than `lowest`. Anything less lies on the bottom. */
export function shareAxis(lowest) {
  const span = [0.01, 0.02, 0.04, 0.06, 0.1, 0.2, 0.4, 1].find((it) => 1 - it <= lowest);
  const place = (share) => Math.max(0, 1 - (1 - share) / span);
  return { ticks: [1 - span, 1 - span / 2, 1], place, format: (share) => percent(share, 1) };
}

/** Logarithmic, because a hit and a recompute are a thousand times apart. */
export function waitAxis(highest) {
  const top = Math.ceil(Math.log10(Math.max(highest, 10)));
  const place = (seconds) => Math.max(0, 1 + (Math.log10(seconds) - top) / 4);
  return { ticks: [4, 3, 2, 1, 0].map((below) => 10 ** (top - below)), place, format: time };
}

/** Plots `series`, an object of value lists that end now. A missing value leaves a gap. */
export function chart(id, series, axisUpTo, { stacked }) {
  const { width, height } = $(id).getBoundingClientRect();
  const [left, top, bottom] = [50, 8, height - 18];
  let below = [];
  const layers = Object.entries(series).map(([name, values]) => {
    if (stacked) below = values = values.map((value, i) => value + (below[i] ?? 0));
    return { name, values };
  });
  const { ticks, place, format } = axisUpTo(Math.max(0, ...layers.flatMap((it) => it.values).filter((it) => it != null)));
  const x = (age) => width - 2 - ((width - 2 - left) * age) / (HISTORY_SECONDS - 1);
  const y = (value) => bottom - (bottom - top) * place(value);

  const grid = ticks.flatMap((value) => [
    shape("line", { x1: left, x2: width, y1: y(value), y2: y(value) }),
    shape("text", { x: left - 6, y: y(value) + 4, "text-anchor": "end" }, format(value)),
  ]);
  const paths = layers.reverse().map(({ name, values }) => {
    const steps = values.map((value, i) => {
      if (value == null) return "";
      return `${values[i - 1] == null ? "M" : "L"}${x(values.length - 1 - i)} ${y(value)}h0`;
    });
    const base = stacked && values.length ? `V${bottom}H${x(values.length - 1)}Z` : "";
    return shape("path", { class: `${stacked ? "area" : "line"} ${name}`, d: steps.join("") + base });
  });
  $(id).replaceChildren(
    ...grid,
    ...paths,
    shape("text", { x: left, y: height - 3 }, "2 min ago"),
    shape("text", { x: width, y: height - 3, "text-anchor": "end" }, "now"),
  );
}
