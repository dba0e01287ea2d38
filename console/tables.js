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
  showNotice,
} from "./dom.js";
import { formatCount } from "./format.js";
import { Pager } from "./pager.js";
import { formatType, isNullable, isString, parseKeyField } from "./schema.js";

const PAGE_ROW_COUNT = 50;
const PRIMARY_KEY = "primary key";

/** @param {import("./api.js").Table} table */
function describeDeclaration({ fields, primaryKey, indexes }) {
  return JSON.stringify([fields, primaryKey, indexes]);
}

/**
 * @param {HTMLElement} container @param {import("./api.js").Table} table @param {AbortSignal} signal
 * @param {() => Promise<import("./api.js").Table[]>} reloadTables
 * @param {(table: import("./api.js").Table) => void} onRedeclared
 */
function showTable(container, table, signal, reloadTables, onRedeclared) {
  const indexSelect = createSelect([PRIMARY_KEY, ...table.indexes.map((index) => index.name)]);
  const orderSelect = createSelect(["ascending", "descending"]);
  const keyFields = createElement("div", { className: "contents" });
  const pager = new Pager(signal);
  /** @type {{name: string, type: import("./api.js").Type, input: HTMLInputElement, nullBox: HTMLInputElement}[]} */
  let keyInputs = [];
  const findIndex = () => table.indexes.find((index) => index.name === indexSelect.value);

  const loadRows = () => {
    const isFilled = (/** @type {(typeof keyInputs)[number]} */ { input, nullBox }) =>
      input.value !== "" || nullBox.checked;
    const filled = keyInputs.slice(0, keyInputs.map(isFilled).lastIndexOf(true) + 1);
    // Before a filled input, an empty one of a string field is the empty string.
    const skipped = filled.find((keyInput) => !isFilled(keyInput) && !isString(keyInput.type));
    const args = {
      table: table.name,
      index: findIndex()?.name ?? null,
      prefix: filled.map(({ type, input, nullBox }) =>
        nullBox.checked ? null : parseKeyField(type, input.value),
      ),
      descending: orderSelect.value === "descending",
      limit: PAGE_ROW_COUNT,
    };
    return pager.showFirstPage(async (after) => {
      if (skipped) throw new Error(`fill in ${skipped.name} too: a key is matched from its first field`);
      /** @type {Promise<{rows: Record<string, unknown>[], next: string | null}>} */
      const pendingPage = callBuiltin("$readRows", { ...args, after }, signal);
      // The description follows the page, so that it shows any deploy that changed the page's meaning.
      await pendingPage.catch(() => {});
      const current = (await reloadTables()).find(({ name }) => name === table.name);
      if (current && describeDeclaration(current) !== describeDeclaration(table)) {
        onRedeclared(current);
        return { content: createHint("The table has changed."), isEmpty: false, next: null };
      }
      const { rows, next } = await pendingPage;
      const names = table.fields.map((field) => field.name);
      const cells = rows.map((row) => names.map((name) => createValue(row[name] ?? null)));
      return { content: createTable(names, cells, "No rows."), isEmpty: rows.length === 0, next };
    });
  };
  const selectIndex = () => {
    keyInputs = (findIndex()?.fields ?? table.primaryKey)
      .flatMap((name) => table.fields.filter((field) => field.name === name))
      .map((field) => {
        const input = createElement("input", { placeholder: formatType(field.type) });
        const nullBox = createElement("input", { type: "checkbox" });
        nullBox.onchange = () => {
          input.disabled = nullBox.checked;
        };
        return { ...field, input, nullBox };
      });
    keyFields.replaceChildren(
      ...keyInputs.flatMap(({ name, type, input, nullBox }) => [
        createField(`${name} =`, input),
        ...(isNullable(type) ? [createField(`${name} is null`, nullBox)] : []),
      ]),
    );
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
  runAction(selectIndex);
  return pager;
}

/** @param {HTMLElement} view @param {AbortSignal} signal */
export async function showTables(view, signal) {
  const { tables } = await fetchDescription(signal);
  if (tables.length === 0) return view.append(createHint("The application has no tables."));
  const container = createElement("div");
  const list = createElement("div", { className: "list" });
  /** @type {Pager | undefined} */
  let pager;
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
  /** @param {import("./api.js").Table} table @param {import("./api.js").Table[]} currentTables */
  const selectTable = (table, currentTables) => {
    selection.abort();
    [selectedName, selection] = [table.name, new AbortController()];
    const tableSignal = AbortSignal.any([signal, selection.signal]);
    showList(currentTables);
    const reloadTables = async () => showList((await fetchDescription(tableSignal)).tables);
    pager = showTable(container, table, tableSignal, reloadTables, (redeclared) => {
      selectTable(redeclared, currentTables);
      showNotice(`A deploy has changed ${table.name}, so its index and filter were reset.`);
    });
  };
  view.append(createElement("div", { className: "split" }, createPanel("Tables", list), container));
  if (tables[0]) selectTable(tables[0], tables);
  return () => pager?.reloadPage();
}
