// The live page. Everything from the router or the user enters it as text nodes, never as markup.

const POLL_MS = 1000;
const HISTORY_SECONDS = 120;
const SOURCES = ["fast", "peer", "store", "computed"];
const $ = (id) => document.getElementById(id);

function element(tag, className, ...children) {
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

const sum = (numbers) => numbers.reduce((a, b) => a + b, 0);
const total = (counts) => sum(Object.values(counts));
const whole = (n) => n.toLocaleString("en");
const short = (n) => n.toLocaleString("en", { notation: "compact", maximumSignificantDigits: 3 });
const percent = (part, all) => (all ? `${+((100 * part) / all).toFixed(1)}%` : "–");
const plural = (n, noun) => `${whole(n)} ${noun}${n === 1 ? "" : "s"}`;

function time(seconds) {
  if (seconds == null) return "–";
  if (seconds < 1) return `${+(seconds * 1000).toFixed(seconds < 0.01 ? 1 : 0)} ms`;
  if (seconds < 120) return `${+seconds.toFixed(1)} s`;
  return seconds < 7200 ? `${Math.round(seconds / 60)} min` : `${Math.round(seconds / 3600)} h`;
}

// Building blocks

/** Each figure is [value, label, the class that colours its key]. */
function figures(id, list) {
  const figure = ([value, label, hue]) =>
    element("span", "", element("b", "", value), hue ? element("i", hue) : "", label);
  $(id).replaceChildren(...list.map(figure));
}

function table(id, heads, rows) {
  const row = (tag, cells) => element("tr", "", ...cells.map((cell) => element(tag, "", cell)));
  const body = rows.map((cells) => row("td", cells));
  $(id).replaceChildren(...(rows.length ? [row("th", heads), ...body] : []));
}

/** An axis has ticks, and places a value between 0 (bottom) and 1 (top). */
function linearAxis(highest) {
  const decade = 10 ** Math.floor(Math.log10(Math.max(highest, 2)));
  const top = decade * [2, 3, 4, 6, 8, 10].find((step) => step * decade >= highest);
  return { ticks: [0, top / 2, top], place: (value) => value / top, format: short };
}

/** Logarithmic, because a hit and a recompute are a thousand times apart. */
const waitAxis = () => ({
  ticks: [0.001, 0.01, 0.1, 1, 10],
  place: (seconds) => Math.max(0, Math.min(1.05, (Math.log10(seconds) + 3) / 4)),
  format: time,
});

/** Plots `series`, an object of value lists that end now. A missing value leaves a gap. */
function chart(id, series, axisUpTo, { stacked }) {
  const { width, height } = $(id).getBoundingClientRect();
  const [left, top, bottom] = [50, 8, height - 18];
  let below = [];
  const layers = Object.entries(series).map(([name, values]) => {
    if (stacked) below = values = values.map((value, i) => value + (below[i] ?? 0));
    return { name, values };
  });
  const { ticks, place, format } = axisUpTo(Math.max(0, ...below));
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

// Traffic

const OUTCOMES = {
  answered: (requests) => requests.answered,
  refused: (requests) => requests.busy + requests.no_worker,
  failed: (requests) => requests.failed,
};

function showTraffic({ recent, history, in_flight }) {
  const rate = (count, { seconds }) => (seconds ? count / seconds : 0);
  const over = (names, value) =>
    Object.fromEntries(names.map((name) => [name, history.map((second) => value(second, name))]));

  const outcomes = Object.keys(OUTCOMES);
  const requests = (interval, name) => rate(OUTCOMES[name](interval.requests), interval);
  figures("requests-figures", [
    ...outcomes.map((name) => [short(requests(recent, name)), name, name]),
    [whole(in_flight), "in flight"],
  ]);
  chart("requests-chart", over(outcomes, requests), linearAxis, { stacked: true });

  const quantiles = ["p50", "p90", "p99"];
  const wait = (interval, name) => interval.first_token_seconds?.[name];
  figures("wait-figures", quantiles.map((name) => [time(wait(recent, name)), name, name]));
  chart("wait-chart", over(quantiles, wait), waitAxis, { stacked: false });

  const share = (name) => percent(recent.prompt_tokens[name], total(recent.prompt_tokens));
  const tokens = (interval, name) => rate(interval.prompt_tokens[name], interval);
  figures("tokens-figures", SOURCES.map((name) => [share(name), name, name]));
  chart("tokens-chart", over(SOURCES, tokens), linearAxis, { stacked: true });
}

function showTenants({ busiest_tenants, tenant_count }) {
  $("tenant-count").textContent = tenant_count ? `of ${whole(tenant_count)}` : "none yet";
  const row = ({ name, requests_per_second, requests, prompt_tokens: tokens, ...rest }) => [
    name,
    requests_per_second.toFixed(1),
    whole(total(requests)),
    whole(OUTCOMES.refused(requests)),
    percent(total(tokens) - tokens.computed, total(tokens)),
    time(rest.slowest_first_token_seconds),
  ];
  const heads = ["Tenant", "A second", "Requests", "Refused", "Cached", "Longest wait"];
  table("tenants", heads, busiest_tenants.map(row));
  suggest("tenant-names", busiest_tenants.map(({ name }) => name).sort());
}

/** Replaces a list's options only when they change, so that an open list stays open. */
function suggest(id, values) {
  if ([...$(id).options].map((option) => option.value).join() === values.join()) return;
  $(id).replaceChildren(...values.map((value) => new Option(value, value)));
}

// Workers

const share = (value) => percent(value, 1);
const MEASURES = {
  "queued work": { of: (n) => n.load?.queued_seconds, steps: [0.01, 0.1, 0.5, 3], format: time },
  "time on short jobs": { of: (n) => n.load?.short_share, steps: [0.05, 0.4, 0.7, 0.9], format: share },
  "queued copies": { of: (n) => n.load?.copying_seconds, steps: [0.01, 0.1, 0.5, 3], format: time },
  "stream lag": { of: (n) => n.lag_seconds, steps: [0.5, 1, 1.5, 2], format: time },
};
const byName = new Intl.Collator("en", { numeric: true }).compare;
let cells = [];
let pointedAt = -1;

function showWorkers(nodes) {
  const { of, steps, format } = MEASURES[$("measure").value];
  const value = (node) => of(node) ?? 0;
  const kind = (node) => {
    if (!node.credited) return "uncredited";
    return node.load?.draining ? "draining" : `level-${steps.filter((s) => value(node) >= s).length}`;
  };
  const workers = nodes.filter((node) => node.role === "worker");
  workers.sort((a, b) => byName(a.name, b.name));
  const ranked = workers.toSorted((a, b) => value(b) - value(a));
  cells = $("sorted").checked ? ranked : workers;
  $("worker-count").textContent = whole(workers.length);

  // The cells shrink until the whole fleet fits in about the same area.
  const heat = $("heat");
  const pitch = Math.max(5, Math.min(64, Math.floor(Math.sqrt((heat.clientWidth * 240) / cells.length))));
  const gap = Math.ceil(pitch / 12);
  heat.style.setProperty("--cell", `${pitch - gap}px`);
  heat.style.setProperty("--gap", `${gap}px`);
  while (heat.children.length > cells.length) heat.lastChild.remove();
  for (let n = heat.children.length; n < cells.length; n++) heat.append(element("div", ""));
  const kinds = cells.map(kind);
  [...heat.children].forEach((cell, i) => (cell.className = kinds[i]));

  const labels = [`under ${format(steps[0])}`, ...steps.map((step) => `from ${format(step)}`)];
  const keys = labels.map((label, level) => [`level-${level}`, label]);
  const legend = [...keys, ["draining", "draining"], ["uncredited", "no credit"]].flatMap(([name, label]) => {
    const count = kinds.filter((k) => k === name).length;
    if (!count && !name.startsWith("level")) return [];
    return element("span", "", element("i", name), label, element("span", "quiet", ` (${whole(count)})`));
  });
  $("heat-legend").replaceChildren(...legend);

  const highest = ranked.slice(0, 3).filter((node) => value(node) >= steps[0]);
  const summary = highest.map((node) => `${node.name} (${format(value(node))})`).join(", ");
  const hint = cells.length ? "Point at a worker for its figures." : "No worker has joined.";
  $("heat-detail").textContent = describe(cells[pointedAt]) ?? (summary ? `Highest: ${summary}. ${hint}` : hint);
}

function describe(node) {
  if (!node) return null;
  const all = Object.entries(MEASURES).map(([name, { of, format }]) => `${name} ${format(of(node) ?? 0)}`);
  return `${node.name} at ${node.address}: ${node.state}, ${plural(node.load?.jobs ?? 0, "job")}, ${all.join(", ")}`;
}

function showStreams({ nodes, index }) {
  const lag = (node) => node.lag_seconds ?? Infinity;
  const worst = nodes.toSorted((a, b) => a.credited - b.credited || lag(b) - lag(a));
  const lags = nodes.filter((node) => node.lag_seconds != null).map(lag);
  figures("stream-figures", [
    [`${whole(nodes.filter((node) => node.credited).length)} / ${whole(nodes.length)}`, "credited"],
    [time(lags.length ? Math.max(...lags) : null), "longest lag"],
    [whole(sum(nodes.map((node) => node.resyncs))), "resyncs"],
  ]);
  const blocks = `${short(index.worker_blocks)} fast, ${short(index.store_blocks)} stored`;
  $("index-size").textContent = `${blocks} blocks`;
  const row = (node) => [
    node.name,
    element("span", node.credited ? "" : "bad", node.state),
    time(node.lag_seconds),
    whole(node.resyncs),
  ];
  table("streams", ["Furthest behind", "State", "Lag", "Resyncs"], worst.slice(0, 8).map(row));
}

// Explaining a prompt

function question() {
  const text = $("prompt").value;
  let body = { prompt: text };
  try {
    const json = JSON.parse(text);
    if (Array.isArray(json)) body = typeof json[0] === "object" ? { messages: json } : { prompt: json };
    else if (json.prompt || json.messages) body = json;
  } catch {
    // It is plain text.
  }
  const tenant = $("tenant").value || body.tenant || "default";
  const model = $("model").value || undefined;
  return { model, ...body, tenant, cache_salt: $("salt").value || body.cache_salt };
}

function verdict({ tokens, blocks, holders, candidates: [best, second] }) {
  const holding = new Set(holders.map(({ node }) => node)).size;
  const held = `${plural(tokens, "token")} in ${plural(blocks, "whole block")}, held by ${plural(holding, "node")}.`;
  if (!best) return `${held} No worker could take it now.`;
  const lead = second && second.score > best.score ? "has the lowest score" : "is among the best";
  const cached = percent(tokens - best.tokens.computed, tokens);
  return `${held} ${best.node} ${lead}: it would compute ${plural(best.tokens.computed, "token")}, find ${cached} cached, and answer in about ${time(best.first_token_seconds)}.`;
}

function showExplanation(answer) {
  const length = (range) => range.to_block - range.from_block;
  const blocks = (ranges) => sum(ranges.map(length));
  const bar = (tier, ranges) => {
    const marks = ranges.map((range) => {
      const mark = element("div", tier.replace(" ", "-"));
      mark.style.left = `${(100 * range.from_block) / answer.blocks}%`;
      mark.style.width = `${(100 * length(range)) / answer.blocks}%`;
      mark.title = `blocks ${range.from_block} to ${range.to_block}`;
      return mark;
    });
    const label = element("span", "quiet", `${tier}, ${plural(blocks(ranges), "block")}`);
    const name = element("span", "", ranges[0].node);
    return element("div", "holder", name, element("div", "track", ...marks), label);
  };
  // Every worker may hold a system prompt, so each tier shows only the nodes that hold most.
  const bars = (tier, ranges) => {
    const nodes = [...Map.groupBy(ranges, ({ node }) => node).values()];
    const shown = nodes.sort((a, b) => blocks(b) - blocks(a)).slice(0, 4);
    const more = nodes.length - shown.length;
    const rest = more ? [element("div", "quiet", `and ${plural(more, "other node")} (${tier})`)] : [];
    return [...shown.map((held) => bar(tier, held)), ...rest];
  };
  const held = (name) => answer.holders.filter(({ tier }) => tier === name);
  $("verdict").replaceChildren(verdict(answer));
  $("holders").replaceChildren(
    ...bars("fast", held("fast")),
    ...bars("in flight", answer.in_flight),
    ...bars("store", held("store")),
  );
  const row = ({ node, tokens, first_token_seconds, score }) => [
    node,
    ...SOURCES.map((source) => whole(tokens[source])),
    time(first_token_seconds),
    score.toFixed(3),
  ];
  const heads = ["Candidate", "Fast", "Peer", "Store", "Computed", "First token", "Score"];
  table("candidates", heads, answer.candidates.slice(0, 5).map(row));
}

// Talking to the router

async function call(path, body) {
  const token = sessionStorage.getItem("token");
  const response = await fetch(path, {
    method: body ? "POST" : "GET",
    body: body && JSON.stringify(body),
    headers: token ? { authorization: `Bearer ${token}` } : {},
    signal: AbortSignal.timeout(5000),
  });
  if (response.ok) return response.json();
  const text = await response.text();
  const message = text.startsWith("{") ? JSON.parse(text).error.message : text;
  throw Object.assign(new Error(message), { status: response.status });
}

let status = null;

function showHealth(text, isGood) {
  $("health").textContent = text;
  $("health").classList.toggle("bad", !isGood);
}

function show() {
  if (!status) return;
  document.title = `${status.name} · Quillpath`;
  $("router").textContent = status.name;
  const uptime = time(Math.round(status.traffic.since_start.seconds));
  $("about").textContent = `This router's traffic in the last 10 s · version ${status.version} · up ${uptime}`;
  suggest("model", status.models);
  $("model-field").hidden = status.models.length < 2;
  showTraffic(status.traffic);
  showTenants(status.traffic);
  showWorkers(status.nodes);
  showStreams(status);
}

async function refresh() {
  const main = document.querySelector("main");
  try {
    status = await call("status");
  } catch (error) {
    const needsToken = error.status === 401;
    $("login").hidden = !needsToken;
    $("login-problem").textContent = sessionStorage.getItem("token") ? "That is not the token." : "";
    main.classList.add("stale");
    showHealth(needsToken ? "needs the admin token" : error.status ? error.message : "not answering", false);
    return;
  }
  $("login").hidden = true;
  main.hidden = false;
  main.classList.remove("stale");
  showHealth(status.ready ? "ready" : "not ready", status.ready);
  show();
}

$("login").onsubmit = (event) => {
  event.preventDefault();
  // A header cannot carry other characters, and the token has none.
  sessionStorage.setItem("token", $("token").value.trim().replace(/[^!-~]/g, "?"));
  refresh();
};
$("explain").onsubmit = async (event) => {
  event.preventDefault();
  try {
    showExplanation(await call("explain", question()));
  } catch (error) {
    $("verdict").replaceChildren(element("span", "bad", error.message));
    $("holders").replaceChildren();
    $("candidates").replaceChildren();
  }
};
$("heat").onpointerover = ({ target }) => {
  pointedAt = [...$("heat").children].indexOf(target);
  if (pointedAt >= 0) $("heat-detail").textContent = describe(cells[pointedAt]);
};
$("heat").onpointerleave = () => (pointedAt = -1);
suggest("measure", Object.keys(MEASURES));
$("measure").onchange = $("sorted").onchange = window.onresize = show;

for (;;) {
  if (!document.hidden) await refresh();
  await new Promise((resolve) => setTimeout(resolve, POLL_MS));
}
