// A storage and clients for the tests of `persistence`.

import { type ClientOptions, ClientStore, type PersistenceOptions } from "../../src/index.ts";
import { Harness } from "./harness.ts";

export class TestStorage {
  isFailing = false;

  constructor(public text: string | null = null) {}

  getItem(): string | null {
    return this.text;
  }

  async setItem(_key: string, text: string): Promise<void> {
    if (this.isFailing) throw new Error("the disk is full");
    this.text = text;
  }
}

export async function startClient(
  storage: TestStorage,
  options: Partial<PersistenceOptions> = {},
  token: ClientOptions["token"] = "opaque",
): Promise<Harness> {
  const store = await ClientStore.open(storage, "key");
  return new Harness({ token, persistence: { store, ...options }, onListenerError: () => {} });
}

export function createToken(subject: string): string {
  return `header.${Buffer.from(JSON.stringify({ sub: subject })).toString("base64url")}.signature`;
}
