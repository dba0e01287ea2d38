// The procedure runner.

import { fetchDescription } from "./api.js";
import {
  createElement,
  createField,
  createForm,
  createHint,
  createPanel,
  createSelect,
  createSubmitButton,
  describeError,
  setOptions,
} from "./dom.js";
import { formatDuration, formatTime } from "./format.js";
import { createOutcomeBadge, findUnresolvedCall, runExclusively, startOrResendCall } from "./mutations.js";
import { createExample, formatType } from "./schema.js";

/**
 * @param {import("./mutations.js").Call} call @param {import("./api.js").Answer} answer
 * @param {string} origin How the answer arrived, such as "in 3 ms".
 */
function createResult(call, answer, origin) {
  const { status, result, error, seq } = answer;
  const summary = ` ${status === null ? "No response" : `Status ${status}`} ${origin}`;
  return [
    createElement("p", {}, createOutcomeBadge(answer), summary, seq === undefined ? "" : `, at seq ${seq}`),
    createHint(`${call.name}, first sent at ${formatTime(call.firstSentMs)}`),
    createElement("pre", {}, JSON.stringify(error ?? result ?? null, null, 2)),
  ];
}

/** @param {HTMLElement} view @param {AbortSignal} signal */
export async function showProcedures(view, signal) {
  /** @type {import("./api.js").Procedure[]} */
  let procedures = [];
  const select = createSelect([]);
  const signature = createElement("code");
  const input = createElement("textarea", { rows: 12, spellcheck: false });
  const button = createSubmitButton("");
  const output = createElement(
    "div",
    { id: "result" },
    createHint("The call runs with your token, as an admin."),
  );

  const findProcedure = () => procedures.find(({ name }) => name === select.value);
  /** @param {boolean} resetsArguments */
  const showProcedure = (resetsArguments) => {
    const procedure = findProcedure();
    if (procedure === undefined) return;
    signature.textContent = formatType(procedure.args);
    if (resetsArguments) input.value = JSON.stringify(createExample(procedure.args), null, 2);
    button.textContent = `Run ${procedure.kind}`;
  };
  select.onchange = () => showProcedure(true);
  const loadProcedures = async () => {
    const description = await fetchDescription(signal);
    const previousName = select.value;
    procedures = description.procedures;
    setOptions(select, procedures.map(({ name }) => name).sort());
    for (const option of select.options)
      if (description.paused.includes(option.value)) option.text += " (paused)";
    showProcedure(select.value !== previousName);
  };
  await loadProcedures();
  if (procedures.length === 0) return view.append(createHint("The application has no procedures."));

  /** The idempotency key of the call whose answer is shown. */
  let shownKey = "";
  const runProcedure = async () => {
    const [name, argsText] = [select.value, input.value];
    let isQuery = findProcedure()?.kind === "query";
    // A deploy may have made it a mutation. If the cluster cannot say, the call is not sent, and so cannot commit.
    if (isQuery && findUnresolvedCall(name, argsText) === undefined) {
      shownKey = "";
      output.replaceChildren(createHint(`Running ${name}…`));
      try {
        const description = await fetchDescription(signal);
        isQuery = !description.procedures.some((each) => each.name === name && each.kind === "mutation");
      } catch (cause) {
        const error = { code: "unavailable", message: describeError(cause), outcome: "not_executed" };
        const badge = createOutcomeBadge({ status: null, error });
        return output.replaceChildren(
          createElement("p", {}, badge, ` ${name} was not sent: ${error.message}`),
        );
      }
    }
    const startedMs = performance.now();
    const { call, answer: pendingAnswer } = startOrResendCall(name, argsText, isQuery);
    shownKey = "";
    output.replaceChildren(createHint(`Running ${call.name}…`));
    const answer = await pendingAnswer;
    shownKey = call.key;
    output.replaceChildren(
      ...createResult(call, answer, `in ${formatDuration((performance.now() - startedMs) / 1000)}`),
    );
  };
  /** @param {Event} event */
  const showResentResult = (event) => {
    const { call, answer } = /** @type {CustomEvent} */ (event).detail;
    if (call.key === shownKey) output.replaceChildren(...createResult(call, answer, "after a resend"));
  };
  addEventListener("mutationresolved", showResentResult, { signal });
  const form = createForm(
    () => runExclusively(button, runProcedure),
    createField("Procedure", select),
    signature,
    createField("Arguments", input),
    button,
  );
  form.className = "column";
  view.append(
    createElement(
      "div",
      { className: "grid wide" },
      createPanel("Call", form),
      createPanel("Result", output),
    ),
  );
  return loadProcedures;
}
