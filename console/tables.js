// The table browser. A page starts after the previous one's last key, so every page costs the same.

import { callBuiltin, fetchDescription } from "./api.js";
import {
  createButton,
  createElement,
  createField,
  createForm,
  createHint,
  createPanel,
  createSelect,
  createSubmitButton,
  createTable,
  createValue,
  runAction,
} from "./dom.js";
import { formatCount } from "./format.js";
import { Pager } from "./pager.js";
import { formatType, parseKeyField } from "./schema.js";

const PAGE_ROW_COUNT = 50;
const PRIMARY_KEY = "primary key";

/**
 * @param {HTMLElement} container @param {import("./api.js").Table} table @param {AbortSignal} signal
 * @param {() => Promise<import("./api.js").Table[]>} reloadTables
 */
function showTable(container, table, signal, reloadTables) {
  const indexSelect = createSelect([PRIMARY_KEY, ...table.indexes.map((index) => index.name)]);
  const orderSelect = createSelect(["ascending", "descending"]);
  const keyFields = createElement("div", { className: "contents" });
  const pager = new Pager(signal);
  /** @type {{name: string, type: import("./api.js").Type, input: HTMLInputElement}[]} */
  let keyInputs = [];
  const findIndex = () => table.indexes.find((index) => index.name === indexSelect.value);

  const loadRows = () => {
    const filled = keyInputs.filter(({ input }) => input.value !== "");
    const skipped = keyInputs.slice(0, filled.length).find(({ input }) => input.value === "");
    if (skipped) throw new Error(`fill in ${skipped.name} too: a key is matched from its first field`);
    const args = {
      table: table.name,
      index: findIndex()?.name ?? null,
      prefix: filled.map(({ type, input }) => parseKeyField(type, input.value)),
      descending: orderSelect.value === "descending",
      limit: PAGE_ROW_COUNT,
    };
    return pager.showFirstPage(async (after) => {
      /** @type {Promise<{rows: Record<string, unknown>[], next: string | null}>} */
      const pendingPage = callBuiltin("$readRows", { ...args, after }, signal);
      const [{ rows, next }, tables] = await Promise.all([pendingPage, reloadTables()]);
      const { fields } = tables.find(({ name }) => name === table.name) ?? table;
      const names = fields.map((field) => field.name);
      const cells = rows.map((row) => names.map((name) => createValue(row[name] ?? null)));
      return { content: createTable(names, cells, "No rows."), next };
    });
  };
  const selectIndex = () => {
    keyInputs = (findIndex()?.fields ?? table.primaryKey)
      .flatMap((name) => table.fields.filter((field) => field.name === name))
      .map((field) => ({ ...field, input: createElement("input", { placeholder: formatType(field.type) }) }));
    keyFields.replaceChildren(...keyInputs.map(({ name, input }) => createField(`${name} =`, input)));
    return loadRows();
  };
  indexSelect.onchange = () => runAction(selectIndex);
  orderSelect.onchange = () => runAction(loadRows);
  const form = createForm(
    loadRows,
    createField("Index", indexSelect),
    createField("Order", orderSelect),
    keyFields,
    createSubmitButton("Load"),
  );
  container.replaceChildren(createPanel(table.name, form, pager.element));
  return selectIndex();
}

/** @param {HTMLElement} view @param {AbortSignal} signal */
export async function showTables(view, signal) {
  const { tables } = await fetchDescription(signal);
  if (tables.length === 0) return view.append(createHint("The application has no tables."));
  const container = createElement("div");
  const list = createElement("div", { className: "list" });
  let selectedName = "";
  let selection = new AbortController();
  /** @param {import("./api.js").Table[]} currentTables */
  const showList = (currentTables) => {
    const buttons = currentTables.map((table) => {
      const button = createButton(table.name, () => selectTable(table, currentTables));
      button.ariaCurrent = String(table.name === selectedName);
      button.append(createElement("span", {}, formatCount(table.rowCount)));
      return button;
    });
    // Replacing equal buttons would lose the focus, and a click in progress.
    const isUnchanged =
      buttons.length === list.children.length &&
      buttons.every((button, index) => button.isEqualNode(list.children[index] ?? null));
    if (!isUnchanged) list.replaceChildren(...buttons);
    return currentTables;
  };
  /** @param {import("./api.js").Table} table @param {import("./api.js").Table[]} currentTables @returns {Promise<void>} */
  const selectTable = (table, currentTables) => {
    selection.abort();
    [selectedName, selection] = [table.name, new AbortController()];
    const tableSignal = AbortSignal.any([signal, selection.signal]);
    showList(currentTables);
    const reloadTables = async () => showList((await fetchDescription(tableSignal)).tables);
    return showTable(container, table, tableSignal, reloadTables);
  };
  view.append(createElement("div", { className: "split" }, createPanel("Tables", list), container));
  runAction(() => tables[0] && selectTable(tables[0], tables));
}
