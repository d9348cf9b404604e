// The live page: asks the router for its status every second, and hands it to the panels.

import { $, clock, element, fill, suggest } from "./draw.js";
import { explain } from "./explain.js";
import { showNodes } from "./nodes.js";
import { showTraffic } from "./traffic.js";
import { showVersions } from "./versions.js";

const POLL_MS = 1000;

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

function showHealth(text, level) {
  $("health").className = `badge ${level}`;
  // Unlike the panels, it must never stand still.
  if ($("health").textContent !== text) $("health").textContent = text;
  document.title = `${text} · Quillpath`;
}

function show() {
  if (!status) return;
  const { level, problems } = status.health;
  $("problems").hidden = !problems.length;
  $("problems").className = `card whole ${level}`;
  fill("problems", ...problems.map((problem) => element("li", "", problem)));
  $("advice").hidden = !status.advice;
  fill("advice", `To gain most: ${status.advice}`);
  fill("about", `The whole cluster in the 10 s to ${clock(status.time)}, seen from ${status.name} · version ${status.version}`);
  suggest("model", status.models);
  $("model-field").hidden = status.models.length < 2;
  showTraffic(status);
  showNodes(status);
  showVersions(status);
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
    showHealth(needsToken ? "needs the admin token" : error.status ? error.message : "not answering", "outage");
    return;
  }
  $("login").hidden = true;
  main.hidden = false;
  main.classList.remove("stale");
  showHealth(status.health.level, status.health.level);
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
  explain(call);
};
window.onresize = show;

for (;;) {
  if (!document.hidden) await refresh();
  await new Promise((resolve) => setTimeout(resolve, POLL_MS));
}
