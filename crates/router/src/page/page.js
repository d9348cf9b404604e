// The live page: asks the router for its status every second, and hands it to the panels.

import { showCells } from "./cells.js";
import { $, clock, element, fill, suggest, write } from "./draw.js";
import { explain } from "./explain.js";
import { showNodes } from "./nodes.js";
import { showTraffic } from "./traffic.js";
import { showVersions } from "./versions.js";

const POLL_MS = 1000;
const STARTING_S = 10;
const SERVING = ["live", "filling", "draining", "indirect"];

async function call(path, body) {
  const token = sessionStorage.getItem("token");
  const response = await fetch(path, {
    method: body ? "POST" : "GET",
    body,
    headers: token ? { authorization: `Bearer ${token}` } : {},
    signal: AbortSignal.timeout(5000),
  });
  if (response.ok) return response.json();
  const text = await response.text();
  const message = text.startsWith("{") ? JSON.parse(text).error.message : text;
  throw Object.assign(new Error(message), { status: response.status });
}

let status = null;

function showHealth(text, level, problems = []) {
  $("problems").hidden = !problems.length;
  $("problems").className = `card ${level}`;
  // Unlike the panels, the verdict must never stand still.
  write("problems", ...problems.map((problem) => element("li", "", problem)));
  $("health").className = `badge ${level}`;
  write("health", text);
  document.title = `${text} · Quillpath`;
}

/** A router that has just started, and has yet to meet the workers, knows nothing of the cluster. */
function showVerdict({ ready, traffic, health: { level, problems } }) {
  if (ready || traffic.since_start.seconds > STARTING_S) showHealth(level, level, problems);
  else showHealth("starting", "", ["This router has just started, and is still meeting the other nodes."]);
}

const servingOthers = (cells) => cells.filter((it) => !it.own && SERVING.includes(it.state)).map((it) => it.name);

function showAbsence({ name, address, time, cluster, cells }) {
  const others = cluster.routers.filter((it) => it.address !== address && it.state === "live").map((it) => it.name);
  others.push(...servingOthers(cells).map((it) => `the cell ${it}`));
  const ask = others.length ? `The cluster may well be serving: ask ${others.join(", ")}.` : "It knew of no other router.";
  const text = `${name} does not answer, so these are its figures of ${clock(time)}. ${ask}`;
  showHealth("not answering", others.length ? "" : "outage", [text]);
}

function show() {
  if (!status) return;
  $("advice").hidden = !status.advice;
  fill("advice", `To gain most: ${status.advice}`);
  const cell = status.cells.find((it) => it.own);
  fill("about", `The ${cell ? `cell ${cell.name}` : "whole cluster"} in the 10 s to ${clock(status.time)}, seen from ${status.name} · version ${status.version}`);
  suggest("model", status.models);
  $("model-field").hidden = status.models.length < 2;
  showTraffic(status);
  showNodes(status);
  showVersions(status);
  showCells(status);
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
    if (status && !error.status) showAbsence(status);
    else showHealth(needsToken ? "needs the admin token" : error.status ? error.message : "not answering", "");
    return;
  }
  $("login").hidden = true;
  main.hidden = false;
  main.classList.remove("stale");
  showVerdict(status);
  show();
}

$("login").onsubmit = (event) => {
  event.preventDefault();
  // A header cannot carry other characters, and the token has none.
  sessionStorage.setItem("token", $("token").value.trim().replace(/[^!-~]/g, "?"));
  refresh();
};
$("explain").onsubmit = (event) => {
  event.preventDefault();
  explain(call, servingOthers(status.cells));
};
window.onresize = show;

for (;;) {
  if (!document.hidden) await refresh();
  await new Promise((resolve) => setTimeout(resolve, POLL_MS));
}
