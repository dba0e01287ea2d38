// The procedure runner.

import { createIdempotencyKey, fetchDescription, sendRequest } from "./api.js";
import {
  createBadge,
  createElement,
  createField,
  createForm,
  createHint,
  createPanel,
  createSelect,
  createSubmitButton,
} from "./dom.js";
import { formatDuration } from "./format.js";
import { createExample, formatType } from "./schema.js";

/** @param {HTMLElement} view @param {AbortSignal} signal */
export async function showProcedures(view, signal) {
  const { procedures } = await fetchDescription(signal);
  if (procedures.length === 0) return view.append(createHint("The application has no procedures."));
  const select = createSelect(procedures.map(({ name }) => name).sort());
  const signature = createElement("code");
  const input = createElement("textarea", { rows: 12, spellcheck: false });
  const button = createSubmitButton("");
  const output = createElement(
    "div",
    { id: "result" },
    createHint("The call runs with your token, as an admin."),
  );
  /** The last call, until its outcome is known. Running it again then cannot commit it twice. */
  let unresolved = { call: "", key: "" };

  select.onchange = () => {
    for (const { kind, args } of procedures.filter(({ name }) => name === select.value)) {
      signature.textContent = formatType(args);
      input.value = JSON.stringify(createExample(args), null, 2);
      button.textContent = `Run ${kind}`;
    }
  };
  select.dispatchEvent(new Event("change"));

  const runProcedure = async () => {
    const call = `${select.value} ${input.value}`;
    if (unresolved.call !== call) unresolved = { call, key: createIdempotencyKey() };
    const startedMs = performance.now();
    output.replaceChildren();
    // The text is sent as it is, because parsing it here could round a number.
    const response = await sendRequest(`v1/call/${encodeURIComponent(select.value)}`, {
      method: "POST",
      body: input.value,
      headers: { "Idempotency-Key": unresolved.key },
    });
    const { result, error, seq } = await response.json();
    if (response.status < 429) unresolved = { call: "", key: "" };
    const duration = formatDuration((performance.now() - startedMs) / 1000);
    const badge = error ? createBadge(error.outcome, "bad") : createBadge("ok", "good");
    output.replaceChildren(
      createElement(
        "p",
        {},
        badge,
        ` Status ${response.status} in ${duration}${seq === undefined ? "" : `, at seq ${seq}`}`,
      ),
      createElement("pre", {}, JSON.stringify(error ?? result ?? null, null, 2)),
    );
  };
  const submitCall = () => {
    button.disabled = true;
    return runProcedure().finally(() => {
      button.disabled = false;
    });
  };
  const form = createForm(
    submitCall,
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
