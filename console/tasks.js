// Pending and failed tasks, with retry and cancel.

import { callBuiltin, fetchDescription, isReadOnly } from "./api.js";
import {
  createBadge,
  createButton,
  createElement,
  createField,
  createForm,
  createPanel,
  createSelect,
  createSubmitButton,
  createTable,
  createValue,
  runAction,
  setOptions,
} from "./dom.js";
import { formatTime } from "./format.js";
import { addHealthListener } from "./health.js";
import { runExclusively, startNewCall } from "./mutations.js";
import { Pager } from "./pager.js";

/**
 * @typedef {{id: string, fingerprint: string, name: string, args: unknown, runAtMs: number | null, attempt: number,
 *   state: "pending" | "failed", everyMs: number | null, cron: string | null, timeZone: string | null, lastError: string | null}} Task
 */

const PAGE_TASK_COUNT = 50;
/** How long the list follows a task after Retry. */
const RETRY_WATCH_MS = 60_000;
const ANY_NAME = "any task";
const HEADINGS = ["ID", "Name", "Next attempt", "Attempt", "Recurs", "Arguments", "Last error", ""];

/** @param {Task} task */
function describeCancellation({ id, name, cron, everyMs }) {
  const question = `Cancel the task ${name} (${id})?`;
  if (id.startsWith("cron:")) return `${question} It does not run again until the next deploy.`;
  return cron === null && everyMs === null
    ? question
    : `${question} That also cancels its later occurrences.`;
}

/** @param {Task} task @param {boolean} isPaused @param {(procedure: string, task: Task) => unknown} runTaskMutation */
function createCells(task, isPaused, runTaskMutation) {
  const changeTask = (/** @type {string} */ procedure) => runTaskMutation(procedure, task);
  const actions = createElement("div", { className: "actions" });
  // A pending task without a time is an action that is queued or in flight.
  const isInProgress = task.state === "pending" && task.runAtMs === null;
  if (task.state === "failed" || (task.attempt > 1 && !isInProgress))
    actions.append(createButton("Retry", () => changeTask("$retryTask")));
  actions.append(
    createButton("Cancel", () => confirm(describeCancellation(task)) && changeTask("$cancelTask")),
  );
  const interval = task.everyMs === null ? "" : `every ${task.everyMs / 1000} s`;
  return [
    createValue(task.id),
    isPaused ? createElement("span", {}, `${task.name} `, createBadge("paused", "warning")) : task.name,
    task.runAtMs === null ? (isInProgress ? "in progress" : "none") : formatTime(task.runAtMs),
    String(task.attempt),
    task.cron === null ? interval : `${task.cron} ${task.timeZone}`,
    task.args === null ? "over 64 KiB, and not listed" : createValue(task.args),
    createValue(task.lastError ?? ""),
    isReadOnly() ? "" : actions,
  ];
}

/** @param {object} args @param {string | null} after @param {AbortSignal} signal */
async function readTaskPage(args, after, signal) {
  /** @type {Task[]} */
  const tasks = [];
  let next = after;
  // The server bounds the tasks that one call reads, so its page can be empty though more follow.
  do {
    /** @type {{tasks: Task[], next: string | null}} */
    const page = await callBuiltin(
      "$listTasks",
      { ...args, after: next, limit: PAGE_TASK_COUNT - tasks.length },
      signal,
    );
    tasks.push(...page.tasks);
    next = page.next;
  } while (next !== null && tasks.length < PAGE_TASK_COUNT);
  return { tasks, next };
}

/** @param {HTMLElement} view @param {AbortSignal} signal */
export async function showTasks(view, signal) {
  const stateSelect = createSelect(["pending", "failed"]);
  const nameSelect = createSelect([ANY_NAME, ...(await fetchDescription(signal)).tasks]);
  const prefixInput = createElement("input");
  const pager = new Pager(signal);
  const fieldset = createElement("fieldset", { className: "tasks" }, pager.element);
  /** @type {{args: object, after: string | null, tasks: Task[]} | undefined} */
  let shownPage;
  /** The time of each task's last Retry, by id. @type {Map<string, number>} */
  const retryTimesMs = new Map();
  let isCheckingRetries = false;
  /** Reloads the page only if a retried task has changed, because that moves its rows. */
  const showRetryResults = async () => {
    for (const [id, timeMs] of retryTimesMs)
      if (Date.now() - timeMs > RETRY_WATCH_MS) retryTimesMs.delete(id);
    if (shownPage === undefined || retryTimesMs.size === 0 || !fieldset.isConnected) return;
    const describeRetried = (/** @type {{tasks: Task[]}} */ { tasks }) =>
      JSON.stringify(tasks.filter(({ id }) => retryTimesMs.has(id)));
    const page = await readTaskPage(shownPage.args, shownPage.after, signal);
    if (describeRetried(page) !== describeRetried(shownPage))
      await runExclusively(fieldset, () => pager.reloadPage());
  };
  addHealthListener(async ({ isLive }) => {
    if (!isLive || isCheckingRetries) return;
    isCheckingRetries = true;
    // The next poll repeats a failed read, and the banner reports an outage.
    await showRetryResults().catch(() => {});
    isCheckingRetries = false;
  }, signal);
  /** The rows move when the page reloads, so all buttons are disabled until then. @param {string} procedure @param {Task} task */
  const runTaskMutation = (procedure, { id, fingerprint }) =>
    runExclusively(fieldset, async () => {
      // Equal arguments can mean a later failure, so a click never resends. The task's state guards against a repeat.
      const { error, status } = await startNewCall(procedure, JSON.stringify({ id, fingerprint })).answer;
      if (procedure === "$retryTask" && !error) retryTimesMs.set(id, Date.now());
      if (error?.outcome !== "unknown" || status === 409) await pager.reloadPage();
    });
  const loadTasks = () => {
    const name = nameSelect.value === ANY_NAME ? null : nameSelect.value;
    // The list shows a key with the prefix of its id.
    const keyPrefix = prefixInput.value.replace(/^key:/, "") || null;
    const args = { state: stateSelect.value, name, keyPrefix, includeRecurring: true };
    return pager.showFirstPage(async (after) => {
      const { tasks, next } = await readTaskPage(args, after, signal);
      shownPage = { args, after, tasks };
      const { paused } = await fetchDescription(signal);
      const rows = tasks.map((task) => createCells(task, paused.includes(task.name), runTaskMutation));
      const filterText = name === null && keyPrefix === null ? "" : " match the filter";
      return {
        content: createTable(HEADINGS, rows, `No ${args.state} tasks${filterText}.`),
        isEmpty: rows.length === 0,
        next,
      };
    });
  };
  stateSelect.onchange = nameSelect.onchange = () => runAction(loadTasks);
  const form = createForm(
    loadTasks,
    createField("State", stateSelect),
    createField("Name", nameSelect),
    createField("Key prefix", prefixInput),
    createSubmitButton("Load"),
  );
  view.append(createPanel("Tasks", form, fieldset));
  await loadTasks();
  return async () => {
    await pager.reloadPage();
    // The listed tasks are those of the selected name, even if a deploy has removed it.
    setOptions(nameSelect, [
      ...new Set([ANY_NAME, ...(await fetchDescription(signal)).tasks, nameSelect.value]),
    ]);
  };
}
