// What a scenario sees: a client in any language, its own ledger, and the proxies in front of it.

import { randomUUID } from "node:crypto";
import { expect, type TestContext, vi } from "vitest";
import { createRange, type DevCluster, WAIT_OPTIONS } from "../cluster/local-cluster.ts";
import {
  type Command,
  DRIVERS,
  type Driver,
  type DriverConfig,
  type DriverName,
  type Output,
} from "./driver.ts";
import { type Link, NodeProxy } from "./proxy.ts";

type Request = Command extends infer Each ? (Each extends { id: number } ? Omit<Each, "id"> : never) : never;

type TestedCluster = Pick<DevCluster, "urls" | "mintToken">;

export class TestedClient {
  readonly key = randomUUID();
  readonly states: { status: string; detail: string }[] = [];
  tokenRequestCount = 0;
  /** The values 0 to `appendedCount` - 1 were submitted to the ledger, in order. */
  appendedCount = 0;
  private lastId = 0;
  private readonly receivers = new Map<number, (output: Output) => void>();
  private readonly driver: Driver;

  private constructor(
    readonly name: DriverName,
    config: DriverConfig,
    readonly proxies: NodeProxy[],
    private readonly cluster: TestedCluster,
    /** Answers the client's token provider. With `null`, the provider fails. */
    public fetchToken: () => Promise<string | null>,
  ) {
    this.driver = DRIVERS[name](config, (output) => this.handleOutput(output));
  }

  /** `options.urls` are the nodes that the client may use. */
  static async start(
    name: DriverName,
    cluster: TestedCluster,
    { onTestFinished }: TestContext,
    options: Partial<DriverConfig> & {
      fetchToken?: () => Promise<string | null>;
      isReachable?: boolean;
      bytesPerS?: number;
      /** What precedes the `@` in each URL. */
      userInfo?: string;
    } = {},
  ): Promise<TestedClient> {
    const proxies = (options.urls ?? cluster.urls).map((url) => new NodeProxy(url));
    for (const proxy of proxies) {
      proxy.isRefusing = options.isReachable === false;
      proxy.bytesPerS = options.bytesPerS ?? Infinity;
    }
    const proxyUrls = await Promise.all(proxies.map((proxy) => proxy.listen()));
    const urls = proxyUrls.map((url) =>
      options.userInfo ? url.replace("//", `//${options.userInfo}@`) : url,
    );
    const config = { timeoutMs: WAIT_OPTIONS.timeout, ...options, urls };
    const client = new TestedClient(name, config, proxies, cluster, options.fetchToken ?? cluster.mintToken);
    onTestFinished(() => {
      client.driver.stop();
      for (const proxy of proxies) proxy.close();
    });
    return client;
  }

  /** Rejects with an `ErrorReport`. */
  sendRequest(request: Request, onItem?: (item: object) => void): Promise<unknown> {
    const id = ++this.lastId;
    return new Promise((resolve, reject) => {
      this.receivers.set(id, (output) => {
        if (output.type === "result") resolve(output.result);
        if (output.type === "error") reject(output.error);
        if (output.type === "item") onItem?.(output.item);
      });
      this.driver.sendCommand({ ...request, id });
    });
  }

  appendValue(value: unknown): Promise<unknown> {
    return this.sendRequest({ op: "mutate", name: "append", args: { key: this.key, value } });
  }

  /** Submits the next `count` values without waiting between them, and checks their results. */
  async appendValues(count: number): Promise<void> {
    const values = createRange(this.appendedCount, count);
    this.appendedCount += count;
    expect(await Promise.all(values.map((value) => this.appendValue(value))), this.name).toEqual(values);
  }

  listValues(): Promise<unknown> {
    return this.sendRequest({ op: "query", name: "listValues", args: { key: this.key } });
  }

  /** Calls a procedure on this client's ledger over HTTP, past its proxies, and returns the result. */
  async callDirectly(name: string, args: object = {}): Promise<unknown> {
    const response = await fetch(`${this.cluster.urls[0]}/v1/call/${name}`, {
      method: "POST",
      headers: {
        authorization: `Bearer ${await this.cluster.mintToken()}`,
        "content-type": "application/json",
      },
      body: JSON.stringify({ key: this.key, ...args }),
    });
    expect(response.status).toBe(200);
    return (await response.json()).result;
  }

  /** Returns a copy of the ledger: the result of the join's query, and then every event's value or notice. */
  async joinLedger(): Promise<{ values: unknown[]; leave(): void }> {
    const values: unknown[] = [];
    const result = this.sendRequest(
      { op: "join", rooms: [`ledger:${this.key}`], name: "listValues", args: { key: this.key } },
      (item) => values.push("event" in item ? item.event : item),
    );
    const id = this.lastId;
    values.unshift(...((await result) as unknown[]));
    return { values, leave: () => this.driver.sendCommand({ op: "leave", id }) };
  }

  /** Checks that the ledger and each of `copies` hold every appended value once, in order. */
  async checkLedger(...copies: { values: unknown[] }[]): Promise<void> {
    const expected = createRange(0, this.appendedCount);
    expect(await this.listValues(), this.name).toEqual(expected);
    for (const { values } of copies) {
      await vi.waitUntil(() => values.length >= expected.length, WAIT_OPTIONS);
      expect(values, this.name).toEqual(expected);
    }
  }

  /** Returns the state's detail. */
  async waitForStatus(status: string): Promise<string> {
    const getState = () => (this.states.at(-1)?.status === status ? this.states.at(-1) : undefined);
    return (await vi.waitUntil(getState, WAIT_OPTIONS)).detail;
  }

  listLinks(): Link[] {
    return this.proxies.flatMap((proxy) => [...proxy.links]);
  }

  /** With `false`, closes the client's connections and refuses new ones. */
  setReachable(isReachable: boolean): void {
    for (const proxy of this.proxies) proxy.isRefusing = !isReachable;
    if (!isReachable) for (const link of this.listLinks()) link.destroy();
  }

  private handleOutput(output: Output): void {
    if (output.type === "state") {
      this.states.push(output);
    } else if (output.type === "tokenRequest") {
      this.tokenRequestCount++;
      this.fetchToken()
        .catch(() => null)
        .then((token) => this.driver.sendCommand({ op: "token", token }));
    } else {
      this.receivers.get(output.id)?.(output);
    }
  }
}
