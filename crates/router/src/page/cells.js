// The panel that lists the fleet's cells. All other panels show only this router's.

import { $, element, percent, short, table, whole, words } from "./draw.js";

const SOUND = ["live", "filling", "draining", "drained"];

function nameOf({ name, own, load }) {
  if (own) return `${name} (this one)`;
  return load?.page.startsWith("http://") ? Object.assign(element("a", "", name), { href: load.page }) : name;
}

const isRefusing = (load) => load?.refused_share >= 0.01;

function conditionOf({ has_outage, state, load }) {
  if (has_outage) return "outage";
  return state === "live" && isRefusing(load) ? "refusing" : state;
}

function figuresOf(load) {
  if (!load) return Array(4).fill("–");
  const refused = element("span", isRefusing(load) ? "bad" : "", percent(load.refused_share, 1));
  return [`${short(load.requests_per_s)}/s`, percent(load.saturation, 1), refused, `${short(load.forwarded_per_s)}/s`];
}

export function showCells({ cells }) {
  const row = (cell) => [
    nameOf(cell),
    cell.region ?? "–",
    element("span", SOUND.includes(conditionOf(cell)) ? "" : "bad", words(conditionOf(cell))),
    whole(cell.routers.length),
    whole(cell.workers),
    `${percent(cell.fill, 1)} of its conversations`,
    ...figuresOf(cell.load),
  ];
  $("cells").closest("section").hidden = !cells.length;
  const heads = ["Cell", "Region", "State", "Routers", "Workers", "Takes", "Requests", "Saturation", "Refused", "Forwards"];
  table("cells", heads, cells.map(row));
}
