// Options that are class instances keep their inherited methods, their getters and their `this`.

import { expect, test, vi } from "vitest";
import { ClientStore } from "../../src/index.ts";
import { CurlewClient } from "../../src/node.ts";
import { createPosition, FakeSocket, Harness, settleCall } from "./harness.ts";
import { startClient, TestStorage } from "./saved-state.ts";

class CallRecorder {
  readonly #calls: string[] = [];
  get calls(): string[] {
    return this.#calls;
  }
}

test("a persistent subscription gets its events", async () => {
  class FeedSubscription extends CallRecorder {
    readonly rooms = "feed";
    onEvent(): void {
      this.calls.push("onEvent");
    }
    onRecordEnd(): void {
      this.calls.push("onRecordEnd");
    }
  }
  const subscription = new FeedSubscription();
  const harness = await startClient(new TestStorage(), { subscriptions: [subscription] });
  const socket = await harness.acceptConnection();
  socket.deliverFrame({ joined: { id: 1, ...createPosition(1) } });
  socket.deliverEvent("feed", 2);
  await vi.advanceTimersByTimeAsync(10);
  expect(subscription.calls).toEqual(["onEvent", "onRecordEnd"]);
});

test("the persistence options get a restored mutation", async () => {
  class Persistence extends CallRecorder {
    constructor(readonly store: ClientStore) {
      super();
    }
    onRestoredMutation({ name }: { name: string }): void {
      this.calls.push(name);
    }
  }
  const storage = new TestStorage();
  settleCall((await startClient(storage)).client.mutate("save"));
  await vi.advanceTimersByTimeAsync(10);
  const persistence = new Persistence(await ClientStore.open(new TestStorage(storage.text), "key"));
  const socket = await new Harness({ token: "opaque", persistence }).acceptConnection();
  await vi.advanceTimersByTimeAsync(10);
  socket.deliverFrame({ reply: { id: 1, ...createPosition(1) } });
  await vi.advanceTimersByTimeAsync(10);
  expect(persistence.calls).toEqual(["save"]);
});

test("the Node client calls token and onListenerError as methods", async () => {
  class Options extends CallRecorder {
    readonly urls = ["http://a:1"];
    readonly WebSocket = FakeSocket;
    token(): string {
      this.calls.push("token");
      return "opaque";
    }
    onListenerError(): void {
      this.calls.push("onListenerError");
    }
  }
  const options = new Options();
  const client = new CurlewClient(options);
  await vi.advanceTimersByTimeAsync(10);
  client.onStateChange(() => Promise.reject(new Error("the listener failed")));
  client.close();
  await vi.advanceTimersByTimeAsync(10);
  expect(options.calls).toEqual(["token", "onListenerError"]);
});
