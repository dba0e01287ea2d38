// Every snapshot of a live list, compared with what its query returned at that record.

import { cp, mkdtemp, rm, writeFile } from "node:fs/promises";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { expect, onTestFinished, test, vi } from "vitest";
import { WebSocket } from "ws";
import { msgpackCodec } from "../../src/msgpack.ts";
import { type ClientOptions, CurlewClient, LiveList, type LiveListSnapshot } from "../../src/node.ts";
import { launchBrowser, pollTexts } from "./browser.ts";
import {
  createRandom,
  createRange,
  REPOSITORY_DIRECTORY,
  startDevCluster,
  TEST_TIMEOUT_MS,
  WAIT_OPTIONS,
} from "./local-cluster.ts";

vi.setConfig({ testTimeout: TEST_TIMEOUT_MS });

const APP_DIRECTORY = join(REPOSITORY_DIRECTORY, "sdk/typescript/test/app/lists");

/** In each, the order of the values differs from that of their JSON text or their UTF-16 code units. */
const BIGINTS = [-(2n ** 63n), -10n, -9n, 9n, 10n, 1000n, 2n ** 53n, 2n ** 53n + 1n];
const BYTES = [[], [0], [0, 0], [1], [0xd0], [0xf8], [0xff], [0xff, 0, 0, 0]].map(
  (bytes) => new Uint8Array(bytes),
);
const VALUES = {
  id: BIGINTS,
  amount: [null, ...BIGINTS],
  hash: [null, ...BYTES],
  title: ["", "9", "10", "0AAA", "AAAA", "é", "\uffee", "😀"],
  weight: [-1e300, -0.5, 0, 1e-300, 9, 10.5],
  state: ["open", "assigned", "closed"],
  isOpen: [false, true],
};

type Item = Record<keyof typeof VALUES | "part", unknown> & { revision: number; version: number };
/** The revisions in each list's result, for each of the rules that the versions take turns to use. */
type JournalEntry = { seq: number; results: Record<string, number[][]> };

async function startListCluster(nodeCount: number) {
  const devCluster = await startDevCluster(APP_DIRECTORY, nodeCount);
  onTestFinished(devCluster.stop);
  const token = await devCluster.mintToken();
  const createClient = (options: Partial<ClientOptions> = {}) => {
    const client = new CurlewClient({
      urls: devCluster.urls,
      token,
      timeoutMs: WAIT_OPTIONS.timeout,
      ...options,
    });
    onTestFinished(() => client.close());
    return client;
  };
  return { ...devCluster, createClient };
}

/** Returns sockets that dispatch each message in its own task, as browsers do, and may fail after a result. */
function createFailingSocketClass(shouldFail: () => boolean) {
  return class extends WebSocket {
    private hasFailed = false;

    constructor(url: string) {
      super(url, { allowSynchronousEvents: false });
    }

    override emit(name: string | symbol, ...values: unknown[]): boolean {
      if (name !== "message") return super.emit(name, ...values);
      if (this.hasFailed) return false;
      super.emit(name, ...values);
      this.hasFailed = Buffer.from(values[0] as Buffer).includes("results") && shouldFail();
      if (this.hasFailed) this.terminate();
      return true;
    }
  };
}

/** Appends to `views` the live snapshots of all of the lists that each call of a listener sees. */
function openLists(client: CurlewClient, views: [name: string, snapshot: LiveListSnapshot<Item>][][]) {
  const lists = (Object.keys(VALUES) as (keyof typeof VALUES)[]).flatMap((field) =>
    [false, true].map((isTop) => {
      const snapshots = new Set<LiveListSnapshot<Item>>();
      const recordSnapshot = () => snapshots.add(list.getSnapshot());
      const list: LiveList<Item> = new LiveList<Item>(client, {
        query: { name: "listItems", args: { field, isTop } },
        primaryKey: ["id", "part"],
        orderBy: [field],
        ...(isTop ? { order: "desc", limit: 3 } : {}),
        onChange: recordSnapshot,
      });
      list.subscribe(recordSnapshot);
      return { name: `${field} ${isTop}`, list, isTop, snapshots };
    }),
  );
  const recordView = () =>
    views.push(
      lists.flatMap(({ name, list }) =>
        list.getSnapshot().status === "live" ? [[name, list.getSnapshot()]] : [],
      ),
    );
  for (const { list } of lists) list.subscribe(recordView);
  return lists;
}

test("every snapshot equals its query, under writes, deploys, access changes, reconnects and failovers", async () => {
  const { cluster, createClient, deployApp } = await startListCluster(5);
  const sourceDirectory = await mkdtemp(join(tmpdir(), "curlew-lists-"));
  onTestFinished(() => rm(sourceDirectory, { recursive: true }));
  await cp(join(APP_DIRECTORY, "app.ts"), join(sourceDirectory, "app.ts"));

  const writer = createClient();
  const journal: JournalEntry[] = [];
  const deploySeqs: number[] = [];
  await writer.join(["journal", "$deploys"], {
    onEvent({ room, seq, data }) {
      if (room === "journal") journal.push({ seq, results: data as JournalEntry["results"] });
      else deploySeqs.push(seq);
    },
  });
  const getExpectedRows = (name: string, seq: number) => {
    const version = deploySeqs.filter((deploySeq) => deploySeq <= seq).length;
    const revisionsByRule = journal.findLast((entry) => entry.seq <= seq)?.results[name] ?? [[]];
    return revisionsByRule[version % revisionsByRule.length]?.map((revision) => ({ revision, version }));
  };
  const describeRows = (rows: readonly Item[]) =>
    rows.map(({ revision, version }) => ({ revision, version }));

  const { drawInteger, drawItem } = createRandom(1);
  const failureRandom = createRandom(2);
  let failureCount = 0;
  const FailingSocket = createFailingSocketClass(
    () => failureRandom.drawInteger(40) === 0 && ++failureCount > 0,
  );
  const listClients = [{}, { codec: msgpackCodec }].map((options) =>
    createClient({ ...options, WebSocket: FailingSocket }),
  );
  const views: Parameters<typeof openLists>[1] = [];
  const lists = listClients.flatMap((client) => openLists(client, views));

  let revision = 0;
  const drawKey = () => ({ id: drawItem(BIGINTS), part: drawItem(BYTES.slice(3, 6)) });
  const drawRow = () => {
    const values = Object.entries(VALUES).map(([field, choices]) => [field, drawItem<unknown>(choices)]);
    return { ...Object.fromEntries(values), ...drawKey(), shelf: drawInteger(3), revision: ++revision };
  };
  const writeItems = async () => {
    for (let index = 0; index < 10; index++) {
      const upserts = Array.from({ length: drawInteger(5) }, drawRow);
      await writer.mutate("writeItems", {
        upserts,
        deletes: Array.from({ length: drawInteger(3) }, drawKey),
      });
    }
  };
  const waitForLists = async () => {
    // A join's answer follows every earlier event.
    (await writer.join("journal", {})).leave();
    for (const { name, list } of lists) {
      const describeList = () => [name, list.getSnapshot().status, describeRows(list.getSnapshot().rows)];
      await expect.poll(describeList, WAIT_OPTIONS).toEqual([name, "live", getExpectedRows(name, Infinity)]);
    }
  };

  /** Only the lists of all shelves need access to shelf 2, and the others must stay as they are. */
  const withdrawAndRestoreAccess = async () => {
    const affectedLists = lists.filter(({ isTop }) => !isTop).map(({ list }) => list);
    await writer.mutate("setShelfClosed", { id: 2, isClosed: true });
    const failure = { status: "failed", error: { code: "access_denied" } };
    for (const list of affectedLists)
      await expect.poll(list.getSnapshot, WAIT_OPTIONS).toMatchObject(failure);
    await writer.mutate("setShelfClosed", { id: 2, isClosed: false });
    for (const list of affectedLists) list.reload();
  };

  await waitForLists();
  for (let round = 1; round <= 12; round++) {
    const actions: Promise<unknown>[] = [writeItems(), writeItems()];
    if (round % 3 === 0) {
      await writeFile(join(sourceDirectory, "version.ts"), `export const VERSION = ${round / 3};`);
      actions.push(deployApp(sourceDirectory), writeItems().then(writeItems));
    }
    if (round === 4 || round === 9) cluster.killNode((await cluster.waitForLeader(5)).name);
    if (round === 5 || round === 9) actions.push(withdrawAndRestoreAccess());
    await Promise.all(actions);
    await waitForLists();
  }

  expect(deploySeqs).toHaveLength(4);
  expect(failureCount).toBeGreaterThan(0);
  for (const { name, snapshots } of lists) {
    expect(snapshots.size).toBeGreaterThan(10);
    for (const { rows, seq } of snapshots)
      expect(describeRows(rows), `${name} at record ${seq}`).toEqual(getExpectedRows(name, seq));
  }
  for (const view of views) {
    const seq = Math.max(...view.map(([, snapshot]) => snapshot.seq));
    expect(JSON.stringify(view.map(([, { rows }]) => describeRows(rows))), `all lists at record ${seq}`).toBe(
      JSON.stringify(view.map(([name]) => getExpectedRows(name, seq))),
    );
  }
});

test("a row that moves between shelves is in every snapshot that Chromium shows", async () => {
  const { cluster, createClient } = await startListCluster(1);
  const writer = createClient();
  const values = Object.entries(VALUES).map(([field, choices]) => [field, choices[0]]);
  const row = { ...Object.fromEntries(values), part: BYTES[0], revision: 1 };
  const moveRow = (shelf: number) =>
    writer.mutate("writeItems", { upserts: [{ ...row, shelf }], deletes: [] });
  await moveRow(0);
  const page = await (await launchBrowser()).newPage();
  await page.goto(await cluster.waitForPageUrl());
  const expected = ["live 0"];
  await pollTexts(page, "li").toEqual(expected);
  for (const index of createRange(1, 20)) {
    await moveRow(index % 3);
    expected.push(`live ${index % 3}`);
    await expect.poll(() => page.locator("li").last().innerText(), WAIT_OPTIONS).toBe(expected.at(-1));
  }
  await pollTexts(page, "li").toEqual(expected);
});

test("a list with the JSON codec orders bigint keys as numbers", async () => {
  const client = (await startListCluster(1)).createClient();
  const values = Object.fromEntries(Object.entries(VALUES).map(([field, choices]) => [field, choices[0]]));
  const rows = [8n, 9n, 10n, 11n].map((id) => ({ ...values, id, part: BYTES[0], shelf: 0, revision: 1 }));
  await client.mutate("writeItems", { upserts: rows.slice(0, 2), deletes: [] });
  const list = new LiveList<Item>(client, {
    query: { name: "listItems", args: { field: "id", isTop: true } },
    primaryKey: ["id", "part"],
    orderBy: ["id"],
    order: "desc",
    limit: 3,
  });
  onTestFinished(list.subscribe(() => {}));
  await expect.poll(() => list.getSnapshot().status, WAIT_OPTIONS).toBe("live");
  await client.mutate("writeItems", { upserts: rows.slice(2), deletes: [] });
  await expect.poll(() => list.getSnapshot().rows, WAIT_OPTIONS).toHaveLength(3);
  expect(list.getSnapshot().rows.map((row) => row.id)).toEqual(["11", "10", "9"]);
});
