// What each kind of deploy does to open live lists, whether or not their client is connected.

import { mkdir, mkdtemp, rm, writeFile } from "node:fs/promises";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { expect, onTestFinished, test, vi } from "vitest";
import { WebSocket } from "ws";
import { CurlewClient, LiveList } from "../../src/node.ts";
import { startDevCluster, TEST_TIMEOUT_MS, WAIT_OPTIONS } from "./local-cluster.ts";

vi.setConfig({ testTimeout: TEST_TIMEOUT_MS });

/** One case's declarations. `#` stands for the case's index. */
const SOURCE = `
export const shop# = room({ key: null, access: "public" });
const isListed# = (row) => row.price >= 10;
const view# = (row) => row;
export const orders# = table(
  { id: t.int(), price: t.int() },
  { primaryKey: "id", publish: (row) => (isListed#(row) ? publishTo(shop#, null, view#(row)) : null) },
);
export const add# = mutation({ args: { id: t.int() }, access: "public", handler: (ctx, { id }) => ctx.db.insert(orders#, { id, price: 5 * id }) });
export const list# = query({ access: "public", handler: (ctx) => ctx.db.scan(orders#).filter(isListed#).map(view#) });`;

/** Each case's replacements in `SOURCE`, and the error of a list that must fail. */
const CASES: { name: string; edits: [string | RegExp, string][]; error?: string }[] = [
  { name: "narrower publish", edits: [[">= 10", ">= 15"]] },
  { name: "wider publish", edits: [[">= 10", ">= 0"]] },
  {
    name: "changed view",
    edits: [
      ["(row) => row;", "(row) => ({ ...row, price: -row.price }); "],
      [".map(view#)", ".map(view#).reverse()"],
    ],
  },
  { name: "added field", edits: [["price: t.int()", "price: t.int(), tip: t.int().default(7)"]] },
  {
    name: "added index",
    edits: [
      ['"id",', '"id", indexes: { byPrice: { fields: ["price"] } },'],
      [">= 10", ">= 15"],
    ],
  },
  {
    name: "renamed field",
    edits: [
      [/price/g, "cost"],
      ["cost: t.int()", 'cost: t.int().renamedFrom("price")'],
    ],
    error: "no field price",
  },
  {
    name: "renamed table",
    edits: [
      [/orders#/g, "sales#"],
      ['"id",', '"id", renamedFrom: "orders#",'],
    ],
  },
  { name: "dropped table", edits: [[/orders#/g, "other#"]] },
  { name: "removed publish", edits: [[/publish: .* \}/g, "}"]] },
  { name: "renamed room", edits: [[/shop#/g, "store#"]] },
  { name: "renamed query", edits: [["list#", "find#"]], error: "list10" },
];

async function writeApp(directory: string, isEdited: boolean): Promise<string> {
  const sources = CASES.map(({ edits }, index) => {
    const source = (isEdited ? edits : []).reduce(
      (text, [search, value]) => text.replace(search, value),
      SOURCE,
    );
    return source.replaceAll("#", String(index));
  });
  const imports = 'import { mutation, publishTo, query, room, t, table } from "@curlew/server";';
  await mkdir(directory);
  await writeFile(join(directory, "app.ts"), imports + sources.join(""));
  return directory;
}

test("after a deploy each list equals its query or has failed, and plain listeners hear nothing", async () => {
  const directory = await mkdtemp(join(tmpdir(), "curlew-deploys-"));
  onTestFinished(() => rm(directory, { recursive: true }));
  const { urls, deployApp, stop } = await startDevCluster(await writeApp(join(directory, "old"), false), 1);
  onTestFinished(stop);
  let isOffline = false;
  let lastSocket: WebSocket | undefined;
  class SwitchableSocket extends WebSocket {
    constructor(url: string) {
      if (isOffline) throw new Error("the network is down");
      super(url);
      lastSocket = this;
    }
  }
  const client = new CurlewClient({ urls, timeoutMs: WAIT_OPTIONS.timeout });
  const offlineClient = new CurlewClient({ urls, WebSocket: SwitchableSocket });
  onTestFinished(() => [client, offlineClient].forEach((each) => void each.close()));
  await Promise.all(CASES.flatMap((_, index) => [1, 2, 3].map((id) => client.mutate(`add${index}`, { id }))));
  const lists = [client, offlineClient].flatMap((listClient) =>
    CASES.map((testCase, index) => {
      const options = { query: { name: `list${index}` } };
      const list = new LiveList<{ price: number }>(listClient, { ...options, orderBy: ["price"] });
      list.subscribe(() => {});
      return { ...testCase, index, list };
    }),
  );
  for (const { list } of lists)
    await expect.poll(() => list.getSnapshot().rows, WAIT_OPTIONS).toHaveLength(2);
  const plainListener = { onEvent: vi.fn(), onGap: vi.fn(), onRemoved: vi.fn() };
  await client.join("shop0", { query: { name: "list0" }, ...plainListener });

  isOffline = true;
  lastSocket?.terminate();
  const droppedIndex = CASES.findIndex(({ name }) => name === "dropped table");
  await deployApp(await writeApp(join(directory, "new"), true), `--allow-drop=orders${droppedIndex}`);
  isOffline = false;

  const checkLists = async () => {
    for (const { name, error, index, list } of lists) {
      const expected = error
        ? { status: "failed", error: { message: expect.stringContaining(error) } }
        : { status: "live", rows: await client.query(`list${index}`) };
      await expect.poll(list.getSnapshot, { ...WAIT_OPTIONS, message: name }).toMatchObject(expected);
    }
  };
  await checkLists();
  for (const listener of Object.values(plainListener)) expect(listener).not.toHaveBeenCalled();
  await Promise.all(CASES.map((_, index) => client.mutate(`add${index}`, { id: 4 })));
  await checkLists();
});
