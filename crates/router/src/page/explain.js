// The box that says what would become of a prompt.

import { $, SOURCES, bar, clock, element, fill, percent, plural, sum, table, time, whole } from "./draw.js";

const APIS = { completions: "a completion", chat: "a chat request", messages: "a Messages request", responses: "a Responses request" };

/** A text area turns CRLF into LF, which makes another prompt, so the last paste is kept as it came. */
let pasted = "";
$("prompt").onpaste = (event) => (pasted = event.clipboardData.getData("text/plain"));

// Chromium takes seconds to delete thousands of lines by itself.
$("prompt").onbeforeinput = (event) => {
  const box = event.target;
  if (box.selectionEnd - box.selectionStart < 10_000 || event.inputType.startsWith("history")) return;
  box.setRangeText("");
  if (event.inputType.startsWith("delete")) event.preventDefault();
};

/** The box's content as the text of a request's body, and what is wrong with it if it looks like JSON. */
function request() {
  const text = $("prompt").value.replace(pasted.replace(/\r\n?/g, "\n"), () => pasted);
  const plain = JSON.stringify({ prompt: text });
  try {
    const json = JSON.parse(text);
    if (Array.isArray(json)) return { text: `{"${typeof json[0] === "object" ? "messages" : "prompt"}": ${text}}` };
    return { text: json?.prompt || json?.messages || json?.input ? text : plain };
  } catch (error) {
    return { text: plain, slip: /^\s*[[{]/.test(text) && error.message };
  }
}

function question(text) {
  const body = JSON.parse(text);
  const fields = {
    tenant: $("tenant").value.trim().replace(/^Bearer\s+/i, "") || body.tenant || "default",
    cache_salt: $("salt").value || body.cache_salt,
    model: body.model ?? ($("model").value || undefined),
  };
  const changed = Object.entries(fields).filter(([name, value]) => value !== body[name]);
  if (changed.some(([name]) => name in body)) return JSON.stringify({ ...body, ...fields });
  // Writing the body out again could respell a tool's numbers or reorder its keys, which changes the prompt.
  const added = changed.map(([name, value]) => `"${name}": ${JSON.stringify(value)}, `);
  return text.replace("{", () => `{${added.join("")}`);
}

function verdict({ tokens, blocks, holders, candidates, refusal }, others) {
  const holding = plural(new Set(holders.map(({ node }) => node)).size, "node");
  const scope = others.length ? ` of this cell. Other cells were not asked, and it may go to ${others.join(" or ")}` : "";
  const held = `${plural(tokens, "token")} in ${plural(blocks, "whole block")}, held by ${holding}${scope}. `;
  if (refusal && scope && !candidates.some((it) => it.admits)) return [held, `This cell would not take it: ${refusal}.`];
  if (refusal) return [held, element("b", "bad", `It would be refused: ${refusal}.`)];
  const best = candidates.find((candidate) => candidate.admits);
  const cached = percent(tokens - best.tokens.computed, tokens);
  const plan = `compute ${plural(best.tokens.computed, "token")}, find ${cached} cached`;
  return [held, `${best.node} scores best: it would ${plan}, and answer in about ${time(best.first_token_seconds)}.`];
}

function showExplanation(answer, others) {
  const blocks = (ranges) => sum(ranges.map((range) => range.to_block - range.from_block));
  const span = (range) => [range.from_block / answer.blocks, range.to_block / answer.blocks];
  // Every worker may hold a system prompt, so each tier shows only the nodes that hold most.
  const bars = (tier, ranges) => {
    const nodes = [...Map.groupBy(ranges, ({ node }) => node).values()];
    const shown = nodes.sort((a, b) => blocks(b) - blocks(a)).slice(0, 4);
    const more = nodes.length - shown.length;
    const rest = more ? [element("div", "quiet", `and ${plural(more, "other node")} (${tier})`)] : [];
    const line = (held) => bar(held[0].node, tier.replace(" ", "-"), held.map(span), `${tier}, ${plural(blocks(held), "block")}`);
    return [...shown.map(line), ...rest];
  };
  const held = (name) => answer.holders.filter(({ tier }) => tier === name);
  fill("verdict", ...verdict(answer, others));
  fill("holders", ...bars("fast", held("fast")), ...bars("in flight", answer.in_flight), ...bars("store", held("store")));
  const row = ({ node, tokens, first_token_seconds, score, admits }) => [
    node,
    ...SOURCES.map((source) => whole(tokens[source])),
    time(first_token_seconds),
    admits ? `${score.toFixed(3)} s` : element("span", "bad", "too busy"),
  ];
  const heads = ["Candidate", "Fast", "Peer", "Store", "Computed", "First token", "Score"];
  table("candidates", heads, answer.candidates.slice(0, 5).map(row));
}

/** `others` are the names of the other cells that take requests. */
export async function explain(call, others) {
  getSelection().removeAllRanges();
  let subject = "Asked";
  try {
    const { text, slip } = request();
    const answer = await call("explain", question(text));
    showExplanation(answer, others);
    if (slip) $("verdict").prepend(element("b", "bad", `This was read as plain text, since it is not JSON: ${slip}. `));
    subject = `Read as ${APIS[answer.api]} of the tenant ${answer.tenant},`;
  } catch (error) {
    // Another cell may have a model that this one lacks.
    const scope = error.status && others.length ? `. That is for this cell alone: ask ${others.join(" or ")} too.` : "";
    fill("verdict", element("span", "bad", error.message), scope);
    fill("holders");
    fill("candidates");
  }
  fill("asked", `${subject} as of ${clock(Date.now() / 1000)}. It is not refreshed.`);
}
