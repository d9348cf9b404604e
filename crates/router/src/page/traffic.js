// The panels about requests: how many, how quick, why refused or computed, and whose.

import {
  SOURCES, bar, chart, element, figures, fill, linearAxis, percent, plural, shareAxis, short, suggest,
  sum, table, time, total, waitAxis, whole, words,
} from "./draw.js";

export const refused = (requests) => requests.busy + requests.no_worker;
export const rate = (count, { seconds }) => (seconds ? count / seconds : 0);
export const cached = (tokens) => percent(total(tokens) - tokens.computed, total(tokens));

const OUTCOMES = {
  answered: (it) => it.answered,
  refused,
  failed: (it) => it.failed,
  rejected: (it) => it.invalid,
  cancelled: (it) => it.cancelled,
};
const MISSES = ["never_seen", "evicted", "lost_with_node", "rendered_differently", "held_elsewhere"];
const REFUSALS = {
  queues: "The workers' queues are full. See Saturation.",
  over_share: "The fleet is overloaded, so its largest tenants are refused first.",
  setbacks: "The workers that were tried did not answer in time.",
  congestion: "Messages to workers are queueing. Look at the network.",
  tenant_limit: "A tenant has reached a limit of the tenants file.",
  connections: "A router has too many connections.",
  memory: "A router's request memory is full.",
  tokenising: "A router is short of CPU.",
  no_worker: "No worker serves the model.",
  engine_lost: "An engine died during an answer.",
  engines_failed: "Two engines failed at one request.",
  not_ready: "A router is starting.",
};
/** Above this, waits grow quickly. */
const BUSY = 0.8;
const RECENT_SECONDS = 10;
const NOTABLE_RISE = 1.5;

function showRates({ recent, history }) {
  const over = (names, value) =>
    Object.fromEntries(names.map((name) => [name, history.map((second) => value(second, name))]));

  const outcomes = Object.keys(OUTCOMES);
  const requests = (interval, name) => rate(OUTCOMES[name](interval.requests), interval);
  const rates = outcomes.map((name) => [short(requests(recent, name)), name, name]);
  figures("requests-figures", rates.slice(0, -1));
  figures("cancelled-figures", [[rates.at(-1)[0], "a second", "cancelled"]]);
  chart("requests-chart", over(outcomes, requests), linearAxis, { stacked: true });

  const quantiles = ["p50", "p90", "p99"];
  const wait = (interval, name) => interval.first_token_seconds?.[name];
  figures("wait-figures", quantiles.map((name) => [time(wait(recent, name)), name, name]));
  chart("wait-chart", over(quantiles, wait), waitAxis, { stacked: false });

  for (const [id, field, names] of [["tokens", "prompt_tokens", SOURCES], ["misses", "computed_tokens", MISSES]]) {
    const figure = (name) => [percent(recent[field][name], total(recent[field])), words(name), name];
    figures(`${id}-figures`, names.map(figure));
    const tokens = (interval, name) => rate(interval[field][name], interval);
    chart(`${id}-chart`, over(names, tokens), linearAxis, { stacked: true });
  }
}

/** It is the misses that cost: a fall from 98.5% to 97% doubles the compute. So they set the scale. */
function showHits({ recent, history }) {
  const missed = (all) => sum(all.map((it) => it.prompt_tokens.computed)) / sum(all.map((it) => total(it.prompt_tokens)));
  const change = missed([recent]) / missed(history.slice(0, -RECENT_SECONDS));
  const costlier = [element("span", "bad", `${change.toFixed(1)}×`), "the misses of earlier"];
  const { prompt_tokens: tokens } = recent;
  figures("hits-figures", [
    [cached(tokens), "cached", "cached"],
    [percent(tokens.computed, total(tokens)), "computed"],
    ...(change >= NOTABLE_RISE && change < Infinity ? [costlier] : []),
  ]);
  const hits = history.map((second) => (total(second.prompt_tokens) ? 1 - missed([second]) : null));
  // A few seconds of cold prompts must not flatten the rest.
  const sorted = hits.filter((it) => it != null).sort((a, b) => a - b);
  const lowest = Math.min(sorted[Math.floor(sorted.length / 20)] ?? 0, 1 - (missed([recent]) || 0));
  chart("hits-chart", { cached: hits }, () => shareAxis(lowest), { stacked: false });
}

function showModels({ models, recent }) {
  const row = ({ name, prompt_tokens: tokens, computed_tokens: misses, abandoned_tokens: abandoned, breaks }) => {
    const cause = MISSES.reduce((a, b) => (misses[b] > misses[a] ? b : a));
    const place = (it) => `${whole(it.after_tokens)} (${percent(it.computed_tokens, tokens.computed)})`;
    return [
      name,
      cached(tokens),
      short(rate(tokens.computed + abandoned, recent)),
      total(misses) ? `${words(cause)} (${percent(misses[cause], total(misses))})` : "–",
      breaks.map(place).join(", ") || "–",
    ];
  };
  table("models", ["Model", "Cached", "Computed/s", "Mostly", "Prefixes break after token"], models.map(row));

  const gauges = ({ name, workers, saturation, demand }) => [
    element("p", "figures", element("span", "",
      element("b", saturation >= BUSY ? "bad" : "", workers ? percent(saturation, 1) : "–"),
      `${name}, on ${plural(workers, "worker")}`)),
    ...Object.entries(demand).map(([resource, share]) =>
      bar(resource, share >= BUSY ? "failed" : "answered", [[0, share]], percent(share, 1))),
  ];
  const advice = `Above ${percent(BUSY, 1)}, add workers, unless one tenant or lost cache is the cause.`;
  fill("saturation", ...models.flatMap(gauges), element("p", "quiet", advice));
}

const fact = (label, name, text) => element("p", "", `${label}: `, element("b", "", name), `, ${text}.`);

function showCancelled({ recent, models, tenants }) {
  const wasteful = models.filter((it) => it.abandoned_share > 0);
  const cost = (it) => fact("Spent with no token sent", it.name, `${percent(it.abandoned_share, 1)} of compute`);
  const [most] = tenants.toSorted((a, b) =>
    b.recent_abandoned_tokens - a.recent_abandoned_tokens || b.cancelled_per_second - a.cancelled_per_second);
  const blame = (it) => fact("Cancels most", it.name,
    `${short(it.cancelled_per_second)} requests and ${short(rate(it.recent_abandoned_tokens, recent))} computed tokens a second`);
  fill("cancelled", ...wasteful.map(cost), ...(most?.cancelled_per_second ? [blame(most)] : []));
}

function showRefusals({ recent, tenants, in_flight, held, cache_loss: loss }) {
  figures("door-figures", [[short(in_flight), "open now"], [short(held), "of them held at routers' doors"]]);
  const causes = Object.entries(recent.refusals).sort((a, b) => b[1] - a[1]);
  const all = total(recent.refusals);
  const lines = causes.flatMap(([cause, count]) => [
    bar(words(cause), "refused", [[0, count / all]], `${short(rate(count, recent))}/s`),
    element("p", "quiet note", REFUSALS[cause] ?? ""),
  ]);
  if (!all) return fill("refusals", element("p", "quiet", "None in the last 10 s."));
  const [most] = tenants.toSorted((a, b) => b.refused_per_second - a.refused_per_second);
  const [heaviest] = tenants.toSorted((a, b) => dominant(b.share)[1] - dominant(a.share)[1]);
  if (most?.refused_per_second) lines.push(fact("Refused most", most.name, `${short(most.refused_per_second)}/s`));
  // Other refusals, such as those for a tenant's own limit, have nothing to do with who fills the fleet.
  const isFull = recent.refusals.queues || recent.refusals.over_share;
  // After a loss of cache the largest tenant is the heaviest, though it sends what it always did.
  if (isFull && loss) lines.push(fact("Lost cache", words(loss.cause), `${percent(loss.share, 1)} of compute is spent again`));
  else if (isFull && heaviest) lines.push(fact("Heaviest", heaviest.name, describe(heaviest.share)));
  fill("refusals", ...lines);
}

const dominant = (share) => Object.entries(share).reduce((a, b) => (b[1] > a[1] ? b : a));
const describe = (share) => `${percent(dominant(share)[1], 1)} of ${dominant(share)[0]}`;

function showTenants({ tenants }) {
  const row = (tenant) => [
    tenant.name,
    describe(tenant.share),
    describe(tenant.share_last_minute),
    tenant.requests_per_second.toFixed(1),
    element("span", tenant.refused_per_second ? "bad" : "", tenant.refused_per_second.toFixed(1)),
    tenant.cancelled_per_second.toFixed(1),
    whole(tenant.open_requests),
    time(tenant.queued_seconds),
    cached(tenant.recent_prompt_tokens),
  ];
  const heads = ["Tenant", "Share", "Share (60 s)", "Requests/s", "Refused/s", "Cancelled/s", "Open now", "Queued now", "Cached"];
  table("tenants", heads, tenants.map(row), "None yet.");
  suggest("tenant-names", tenants.map(({ name }) => name).sort());
}

export function showTraffic({ cluster }) {
  for (const show of [showRates, showHits, showModels, showRefusals, showCancelled, showTenants]) show(cluster);
}
