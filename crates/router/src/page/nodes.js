// The panels about routers, workers and stores.

import { $, element, figures, fill, percent, plural, short, since, suggest, sum, table, time, whole } from "./draw.js";
import { cached, rate, refused } from "./traffic.js";

const share = (value) => percent(value, 1);
const seconds = (of) => ({ of, steps: [0.01, 0.1, 0.5, 3], format: time });
const fraction = (of) => ({ of, steps: [0.05, 0.4, 0.7, 0.9], format: share });
const MEASURES = {
  "queued work": seconds((n) => n.load?.queued_seconds),
  "queued copies": seconds((n) => n.load?.copying_seconds),
  "time computing": fraction((n) => n.load?.computing_share),
  "streams slowed": fraction((n) => n.load?.slowed_share),
  "memory in use": fraction((n) => n.load?.memory_share),
  "seats in use": fraction((n) => n.load?.seat_share),
  "short jobs, lately": fraction((n) => n.load?.short_share),
  "stream lag": { of: (n) => n.lag_seconds, steps: [0.5, 1, 1.5, 2], format: time },
};
/** The worst first. */
const STATES = ["lost", "down", "silent", "resyncing", "misconfigured", "draining", "left"];
const LISTED_ROWS = 300;
const byName = new Intl.Collator("en", { numeric: true }).compare;

let status = null;
let cells = [];
/** By name, so that the details follow a worker when the cells are reordered. */
let chosen = null;
let pointedAt = null;

const stateOf = ({ state }) => element("span", ["live", "draining", "left"].includes(state) ? "" : "bad", state);

function showWorkers() {
  const { of, steps, format } = MEASURES[$("measure").value];
  const value = (node) => of(node) ?? 0;
  const kind = (node) => (node.state === "live" ? `level-${steps.filter((s) => value(node) >= s).length}` : node.state);
  const workers = [...status.nodes, ...status.gone].filter((node) => node.role === "worker" && node.state !== "left");
  workers.sort((a, b) => byName(a.name, b.name));
  const ranked = workers.toSorted((a, b) => value(b) - value(a));
  cells = $("sorted").checked ? ranked : workers;
  fill("worker-count", `${whole(workers.filter((node) => node.state === "live").length)} of ${whole(workers.length)} live`);

  // The cells shrink until the whole fleet fits in about the same area.
  const heat = $("heat");
  const pitch = Math.max(5, Math.min(56, Math.floor(Math.sqrt((heat.clientWidth * 320) / cells.length))));
  const gap = Math.ceil(pitch / 12);
  heat.style.setProperty("--cell", `${pitch - gap}px`);
  heat.style.setProperty("--gap", `${gap}px`);
  while (heat.children.length > cells.length) heat.lastChild.remove();
  for (let n = heat.children.length; n < cells.length; n++) {
    heat.append(Object.assign(element("div", ""), { id: `cell-${n}`, role: "option" }));
  }
  const kinds = cells.map(kind);
  [...heat.children].forEach((cell, i) => {
    const isChosen = cells[i].name === chosen;
    cell.className = kinds[i] + (isChosen ? " chosen" : "");
    Object.assign(cell, { ariaLabel: cells[i].name, ariaSelected: isChosen });
  });
  heat.setAttribute("aria-activedescendant", heat.querySelector(".chosen")?.id ?? "");

  const labels = [`under ${format(steps[0])}`, ...steps.map((step) => `from ${format(step)}`)];
  const keys = [...labels.map((label, level) => [`level-${level}`, label]), ...STATES.map((state) => [state, state])];
  const legend = keys.flatMap(([name, label]) => {
    const count = kinds.filter((k) => k === name).length;
    if (!count && !name.startsWith("level")) return [];
    return element("span", "", element("i", name), label, element("span", "quiet", ` (${whole(count)})`));
  });
  fill("heat-legend", ...legend);

  const highest = ranked.slice(0, 3).filter((node) => value(node) >= steps[0]);
  const summary = highest.map((node) => `${node.name} (${format(value(node))})`).join(", ");
  const hint = cells.length ? "Click a worker, or use the arrow keys, to keep its figures here." : "No worker has joined.";
  const shown = cells.find(({ name }) => name === (chosen ?? pointedAt));
  fill("heat-detail", ...(shown ? describe(shown) : [element("span", "quiet", summary ? `Highest: ${summary}. ${hint}` : hint)]));
}

function describe(node) {
  const measures = Object.entries(MEASURES).map(([name, { of, format }]) => `${name} ${format(of(node) ?? 0)}`);
  const load = node.load ? `, ${plural(node.load.jobs, "job")}, ${measures.join(", ")}` : "";
  return [element("b", "", node.name), ` at ${node.address}, for ${node.model}: ${node.state} since ${since(node.since, status.time)}${load}.`];
}

function showRouters({ cluster, address, time: now }) {
  const row = (router) => {
    const { recent } = router;
    const name = element("span", router.address === address ? "own" : "", router.name);
    const traffic = [
      whole(router.workers),
      short(rate(recent.requests.answered, recent)),
      short(rate(refused(recent.requests), recent)),
      whole(router.held),
      time(recent.first_token_seconds?.p99),
      cached(recent.prompt_tokens),
    ];
    const when = recent.seconds ? `up ${time(Math.max(1, now - router.since))}` : since(router.since, now);
    return [name, stateOf(router), when, ...(recent.seconds ? traffic : traffic.map(() => "–"))];
  };
  const routers = cluster.routers.toSorted((a, b) => (a.state === "live") - (b.state === "live") || byName(a.name, b.name));
  table("routers", ["Router", "State", "", "Workers", "Answered/s", "Refused/s", "Held", "p99", "Cached"], routers.map(row));
}

function showTrouble({ nodes, gone, misconfigured, time: now }) {
  const odd = Object.entries(misconfigured).map(([name, problem]) => ({ name, state: "misconfigured", problem }));
  const troubled = [...odd, ...[...nodes, ...gone].filter((node) => node.state !== "live")];
  troubled.sort((a, b) => STATES.indexOf(a.state) - STATES.indexOf(b.state) || b.since - a.since || byName(a.name, b.name));
  const row = (node) => [
    node.name,
    stateOf(node),
    node.problem ? element("span", "long", node.problem) : `since ${since(node.since, now)}, at ${node.address}`,
  ];
  const rest = troubled.length - LISTED_ROWS;
  const more = rest > 0 ? [[`and ${whole(rest)} more`, "", "quillpath status --json lists them all"]] : [];
  table("trouble", ["Node", "State", ""], [...troubled.slice(0, LISTED_ROWS).map(row), ...more], "None.");
}

function showStreams({ nodes, index }) {
  const lag = (node) => node.lag_seconds ?? Infinity;
  const worst = nodes.toSorted((a, b) => a.credited - b.credited || lag(b) - lag(a));
  figures("stream-figures", [
    [`${whole(nodes.filter((node) => node.credited).length)} / ${whole(nodes.length)}`, "credited"],
    [whole(sum(nodes.map((node) => node.resyncs))), "resyncs"],
    [short(index.worker_blocks), "fast blocks"],
    [short(index.store_blocks), "stored blocks"],
  ]);
  const row = (node) => [node.name, stateOf(node), time(node.lag_seconds), whole(node.resyncs)];
  table("streams", ["Furthest behind", "State", "Lag", "Resyncs"], worst.slice(0, 8).map(row));
}

export function showNodes(latest) {
  status = latest;
  for (const show of [showWorkers, showRouters, showTrouble, showStreams]) show(status);
}

const nameOf = (cell) => cells[[...$("heat").children].indexOf(cell)]?.name;
$("heat").onclick = ({ target }) => {
  chosen = nameOf(target) === chosen ? null : (nameOf(target) ?? chosen);
  getSelection().removeAllRanges();
  showWorkers();
};
$("heat").onkeydown = (event) => {
  const at = cells.findIndex(({ name }) => name === chosen);
  const row = at < 0 ? 1 : getComputedStyle($("heat")).gridTemplateColumns.split(" ").length;
  const moves = { ArrowLeft: at - 1, ArrowRight: at + 1, ArrowUp: at - row, ArrowDown: at + row, Home: 0, End: cells.length - 1 };
  if (event.key === "Escape") chosen = null;
  else if (event.key in moves && !event.altKey) chosen = (cells[moves[event.key]] ?? cells[at] ?? cells[0])?.name;
  else return;
  event.preventDefault();
  showWorkers();
};
$("heat").onpointerover = ({ target }) => {
  pointedAt = nameOf(target) ?? pointedAt;
  showWorkers();
};
$("heat").onpointerleave = () => (pointedAt = null);
suggest("measure", Object.keys(MEASURES));
$("measure").onchange = $("sorted").onchange = showWorkers;
