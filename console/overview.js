// The overview: members and lag, charts, and the busiest procedures.

import { fetchChecked } from "./api.js";
import { Chart } from "./chart.js";
import { createConsoleLink } from "./console-links.js";
import { createBadge, createElement, createHint, createPanel, createTable, describeError } from "./dom.js";
import { formatBytes, formatCount, formatDuration, formatRate } from "./format.js";
import { addHealthListener, getHealth, POLL_TIMEOUT_MS } from "./health.js";
import { Interval, Scrape } from "./metrics.js";
import { listOtherMembers } from "./servers.js";

/** @typedef {import("./health.js").Status} Status */

/** The scrapes over which the procedures' figures are computed. */
const WINDOW_SCRAPE_COUNT = 11;
const MAX_PROCEDURE_COUNT = 12;
const CALLS = "curlew_procedure_calls_total";

/** @param {string} label @param {string} name @param {Record<string, string>} [filter] @returns {import("./chart.js").Series} */
function createRateSeries(label, name, filter) {
  return { label, compute: (interval) => interval.computeRate(name, filter) };
}

/** @param {string} label @param {number} quantile @param {string} name @param {Record<string, string>} filter @returns {import("./chart.js").Series} */
function createQuantileSeries(label, quantile, name, filter) {
  return { label, compute: (interval) => interval.computeQuantile(quantile, name, filter) };
}

/** @param {Interval} interval @param {string} name @param {Record<string, string>} [filter] */
function computeErrorRate(interval, name, filter) {
  return Math.max(
    0,
    interval.computeRate(name, filter) - interval.computeRate(name, { ...filter, code: "ok" }),
  );
}

// The charts outlive the view, so that they keep their points while another view is shown.
const trafficChart = new Chart("Sent to clients per second", formatBytes, [
  createRateSeries("bytes", "curlew_sent_bytes_total"),
]);
const charts = [
  new Chart("Cluster: records per second", formatRate, [createRateSeries("committed", "curlew_applied_seq")]),
  new Chart("Calls per second", formatRate, [
    createRateSeries("queries", "curlew_call_duration_seconds_count", { kind: "query" }),
    createRateSeries("mutations", "curlew_call_duration_seconds_count", { kind: "mutation" }),
    { label: "errors", compute: (interval) => computeErrorRate(interval, "curlew_calls_total") },
  ]),
  trafficChart,
  new Chart(
    "Call latency",
    formatDuration,
    ["query", "mutation"].flatMap((kind) =>
      [50, 99].map((percent) =>
        createQuantileSeries(`${kind} p${percent}`, percent / 100, "curlew_call_duration_seconds", { kind }),
      ),
    ),
  ),
  ...Object.entries({
    "Commit stages, p99": ["queue", "execute", "replicate", "sync", "apply"],
    "Read stages, p99": ["query_queue", "query", "emit"],
  }).map(
    ([title, stages]) =>
      new Chart(
        title,
        formatDuration,
        stages.map((stage) => createQuantileSeries(stage, 0.99, "curlew_stage_duration_seconds", { stage })),
      ),
  ),
];

/** @param {Status} status @param {Scrape} scrape */
function createTiles(status, scrape) {
  const readNodeMetric = (/** @type {string} */ name, /** @type {Record<string, string>} */ filter) =>
    scrape.hasMetric(name) ? scrape.computeSum(name, filter) : Number.NaN;
  const tiles = {
    [`This ${status.role === "gateway" ? "gateway" : "node"}`]: status.name,
    Leader: status.leader === null ? "none" : `${status.leader}, term ${status.term}`,
    Connections: formatCount(scrape.computeSum("curlew_connections")),
    "Slow listeners": formatCount(scrape.computeSum("curlew_stalled_connections")),
    "Pending tasks": formatCount(readNodeMetric("curlew_tasks", { state: "pending" })),
    "Failed tasks": formatCount(readNodeMetric("curlew_tasks", { state: "failed" })),
    State: formatBytes(readNodeMetric("curlew_state_bytes", { kind: "live" })),
  };
  return Object.entries(tiles).map(([label, value]) =>
    createElement(
      "div",
      { className: "panel" },
      createElement("span", {}, label),
      createElement("b", {}, value),
    ),
  );
}

/** @param {string} name */
function createMemberName(name) {
  const url = new Map(listOtherMembers()).get(name);
  return url === undefined ? name : createConsoleLink(name, url);
}

/** @param {Status} status @param {Scrape} scrape */
function createMemberTable(status, scrape) {
  const lags = scrape.computeSums("curlew_member_lag_records", "member");
  const rows = status.members.map((member) => [
    createMemberName(member.name),
    member.role === "leader" ? createElement("b", {}, "leader") : (member.role ?? "–"),
    member.role === null
      ? createBadge(member.lost ? "lost" : "unreachable", "bad")
      : member.ready
        ? createBadge("ready", "good")
        : createBadge("not ready", "warning"),
    member.peerAddress,
    formatCount(member.appliedSeq ?? Number.NaN),
    formatCount(lags.get(member.name) ?? Number.NaN),
    formatDuration((member.roundTripUs ?? Number.NaN) / 1e6),
  ]);
  return createTable(
    ["Name", "Role", "State", "Peer address", "Applied", "Lag (records)", "Round trip"],
    rows,
    "No member is known.",
  );
}

/** Lists the members of an old status, of which only the names and addresses still hold. @param {Status | undefined} status */
function createUnknownMemberTable(status) {
  const rows = (status?.members ?? []).map((member) => [
    createMemberName(member.name),
    createBadge("unknown", "warning"),
    member.peerAddress,
  ]);
  return createTable(["Name", "State", "Peer address"], rows, "No member is known.");
}

/** @param {Interval} interval */
function createProcedureTable(interval) {
  const startCounts = interval.start.computeSums(CALLS, "procedure");
  const busiest = Array.from(interval.end.computeSums(CALLS, "procedure"), ([procedure, count]) => ({
    procedure,
    count: count - (startCounts.get(procedure) ?? 0),
  }))
    .filter(({ count }) => count > 0)
    .sort((first, second) => second.count - first.count);
  const rows = busiest
    .slice(0, MAX_PROCEDURE_COUNT)
    .map(({ procedure }) => [
      procedure,
      formatRate(interval.computeRate(CALLS, { procedure })),
      formatRate(computeErrorRate(interval, CALLS, { procedure })),
      ...[0.5, 0.99].map((quantile) =>
        formatDuration(
          interval.computeQuantile(quantile, "curlew_procedure_duration_seconds", { procedure }),
        ),
      ),
    ]);
  return createTable(["Name", "Calls/s", "Errors/s", "p50", "p99"], rows, "No call was answered here.");
}

/** @param {HTMLElement} view @param {AbortSignal} signal */
export async function showOverview(view, signal) {
  const tiles = createElement("div", { className: "tiles" });
  const members = createElement("div", { id: "members" });
  const procedures = createElement("div", { id: "procedure-rates" });
  const hint = createHint("");
  view.append(
    tiles,
    createElement(
      "div",
      { className: "grid wide" },
      createPanel("Members", members),
      createPanel("Busiest procedures, last 10 s", procedures),
    ),
    createElement("div", { className: "grid" }, ...charts.map((chart) => chart.element)),
    hint,
  );
  /** @type {Scrape[]} */
  let scrapes = [];
  let source = "";
  /** @type {Status | undefined} */
  let lastStatus;
  let pollCount = 0;
  /** @param {string} reason */
  const clearFigures = (reason) => {
    for (const figure of tiles.querySelectorAll("b")) figure.textContent = "–";
    for (const chart of charts) chart.markStale();
    members.replaceChildren(createUnknownMemberTable(lastStatus));
    procedures.replaceChildren(createHint(reason));
    scrapes = [];
  };
  /** @param {Status} status @param {Scrape} scrape */
  const showFigures = (status, scrape) => {
    lastStatus = status;
    // Counters of two processes cannot be subtracted, as after a restart or behind a load balancer.
    const newSource = `${status.name} ${scrape.computeSum("process_start_time_seconds")}`;
    if (newSource !== source) [source, scrapes] = [newSource, []];
    const previous = scrapes.at(-1);
    scrapes = [...scrapes, scrape].slice(-WINDOW_SCRAPE_COUNT);
    for (const chart of charts) if (previous) chart.addPoint(new Interval(previous, scrape));
    // The first chart is the whole cluster's.
    for (const chart of charts.slice(1)) chart.showSource(status.name);
    tiles.replaceChildren(...createTiles(status, scrape));
    // A gateway without a ready node only remembers the members.
    const isCurrent = status.ready || status.role !== "gateway";
    members.replaceChildren(isCurrent ? createMemberTable(status, scrape) : createUnknownMemberTable(status));
    const isGateway = status.role === "gateway";
    for (const chart of charts) chart.element.hidden = isGateway && chart !== trafficChart;
    procedures.replaceChildren(
      isGateway
        ? createHint("A standalone gateway does not measure calls. Open the console of a member.")
        : createProcedureTable(new Interval(scrapes[0] ?? scrape, scrape)),
    );
    hint.textContent = `Calls, stages and connections are those of ${status.name}. Only the leader has the stages queue, execute and replicate. Members report ten times a second, so a lag of 100 ms of records is normal.`;
  };
  let shownPollNumber = 0;
  /** @param {import("./health.js").Health} health */
  const handleHealth = async ({ status }) => {
    const pollNumber = ++pollCount;
    let render = () => clearFigures("No figures are available.");
    try {
      if (status !== null) {
        const response = await fetchChecked("metrics", { signal, timeoutMs: POLL_TIMEOUT_MS });
        const scrape = new Scrape(await response.text(), performance.now());
        render = () => showFigures(status, scrape);
      }
    } catch (error) {
      render = () => clearFigures(`The metrics cannot be read: ${describeError(error)}`);
    }
    if (signal.aborted || pollNumber < shownPollNumber) return;
    shownPollNumber = pollNumber;
    render();
  };
  for (const chart of charts) chart.markStale();
  addHealthListener(handleHealth, signal);
  const health = getHealth();
  if (health) await handleHealth(health);
}
