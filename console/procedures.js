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
} from "./dom.js";
import { formatDuration, formatTime } from "./format.js";
import { createOutcomeBadge, runExclusively, runMutation } from "./mutations.js";
import { createExample, formatType } from "./schema.js";

/** @param {HTMLElement} view @param {AbortSignal} signal */
export async function showProcedures(view, signal) {
  const { procedures, paused } = await fetchDescription(signal);
  if (procedures.length === 0) return view.append(createHint("The application has no procedures."));
  const select = createSelect(procedures.map(({ name }) => name).sort());
  for (const option of select.options) if (paused.includes(option.value)) option.text += " (paused)";
  const signature = createElement("code");
  const input = createElement("textarea", { rows: 12, spellcheck: false });
  const button = createSubmitButton("");
  const output = createElement(
    "div",
    { id: "result" },
    createHint("The call runs with your token, as an admin."),
  );

  select.onchange = () => {
    for (const { kind, args } of procedures.filter(({ name }) => name === select.value)) {
      signature.textContent = formatType(args);
      input.value = JSON.stringify(createExample(args), null, 2);
      button.textContent = `Run ${kind}`;
    }
  };
  select.dispatchEvent(new Event("change"));

  const runProcedure = async () => {
    const name = select.value;
    const isQuery = procedures.some((procedure) => procedure.name === name && procedure.kind === "query");
    const startedMs = performance.now();
    const pendingAnswer = runMutation(name, input.value, isQuery);
    output.replaceChildren(createHint(`Running ${name}…`));
    const answer = await pendingAnswer;
    const { status, result, error, seq } = answer;
    const duration = formatDuration((performance.now() - startedMs) / 1000);
    const summary = `${status === null ? "No response" : `Status ${status}`} in ${duration}`;
    output.replaceChildren(
      createElement(
        "p",
        {},
        createOutcomeBadge(answer),
        ` ${summary}${seq === undefined ? "" : `, at seq ${seq}`}`,
      ),
      createHint(`${name}, at ${formatTime(Date.now())}`),
      createElement("pre", {}, JSON.stringify(error ?? result ?? null, null, 2)),
    );
  };
  // Resend resolves a call without this form, which would otherwise keep showing it as unknown.
  const clearResult = () =>
    output.querySelector(".warning") && output.replaceChildren(createHint("See the outcome below."));
  addEventListener("mutationresolved", clearResult, { signal });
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
}
