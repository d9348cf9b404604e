// The panel that lists the fleet's cells. All other panels show only this router's.

import { $, element, percent, table, whole, words } from "./draw.js";

const SOUND = ["live", "filling", "draining", "drained"];

export function showCells({ cells }) {
  const row = (cell) => [
    cell.own ? `${cell.name} (this one)` : cell.name,
    cell.region ?? "–",
    cell.has_outage
      ? element("span", "bad", "outage")
      : element("span", SOUND.includes(cell.state) ? "" : "bad", words(cell.state)),
    whole(cell.routers.length),
    whole(cell.workers),
    `${percent(cell.fill, 1)} of its conversations`,
  ];
  $("cells").closest("section").hidden = !cells.length;
  table("cells", ["Cell", "Region", "State", "Routers", "Workers", "Takes"], cells.map(row));
}
