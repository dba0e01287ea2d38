// Appends the shelves of a live list's rows to the page, for each snapshot.

import { CurlewClient, LiveList } from "../../../../src/index.ts";

const { urls, token } = await (await fetch("/config.json?subject=ann&role=writer")).json();
const list = new LiveList<{ id: string; part: string; shelf: number }>(new CurlewClient({ urls, token }), {
  query: { name: "listItems", args: { field: "id", isTop: false } },
  primaryKey: ["id", "part"],
});
list.subscribe(() => {
  const { status, rows } = list.getSnapshot();
  const item = document.createElement("li");
  item.textContent = `${status} ${rows.map((row) => row.shelf)}`;
  document.querySelector("ol")?.append(item);
});
