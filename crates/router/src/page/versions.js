// The panel that sets a model's versions side by side.

import { $, element, percent, table, time, total, whole } from "./draw.js";
import { cached, refused } from "./traffic.js";

export function showVersions({ cluster }) {
  const row = (model, version) => {
    const { requests, first_token_seconds: waits } = version;
    const share = (count) => element("span", count ? "bad" : "", percent(count, total(requests)));
    return [
      `${model.name} ${version.name || "(unnamed)"}`,
      version.percent == null ? "the rest" : `${version.percent}%`,
      element("span", version.workers ? "" : "bad", whole(version.workers)),
      whole(total(requests)),
      ...[requests.failed, refused(requests), requests.invalid, version.abandoned].map(share),
      ...[waits?.p50, waits?.p99, version.between_tokens_seconds, version.unstreamed_seconds?.p99].map(time),
      cached(version.prompt_tokens),
    ];
  };
  const rows = cluster.models.flatMap((model) => model.versions.map((version) => row(model, version)));
  $("versions").closest("section").hidden = !rows.length;
  const times = ["First token p50", "First token p99", "Between tokens", "Unstreamed p99"];
  const faults = ["Failed", "Refused", "Rejected", "Abandoned"];
  table("versions", ["Version", "Sessions", "Workers", "Requests", ...faults, ...times, "Cached"], rows);
}
