// The TypeScript client's driver. It runs in the suite's own process.

import { type Codec, CurlewClient, type CurlewError, LiveQuery, type Subscription } from "../../src/node.ts";
import type { Command, Driver, DriverConfig, Output } from "./driver.ts";
import { tagValue, untagValue } from "./tagged-value.ts";

export function startTypeScriptDriver(
  codec: Codec,
  { urls, timeoutMs, token, subject, heartbeatMs = Infinity, hasTaggedValues }: DriverConfig,
  emit: (output: Output) => void,
): Driver {
  const readArguments = (args: object) => (hasTaggedValues ? (untagValue(args) as object) : args);
  const writeValue = (value: unknown) => (hasTaggedValues ? tagValue(value ?? null) : value);
  const tokenReceivers: ((token: string | null) => void)[] = [];
  const fetchToken = () =>
    new Promise<string>((resolve, reject) => {
      tokenReceivers.push((token) => (token === null ? reject(new Error("offline")) : resolve(token)));
      emit({ type: "tokenRequest" });
    });
  const client = new CurlewClient({
    urls,
    timeoutMs,
    codec,
    subject,
    heartbeatMs,
    token: token ?? fetchToken,
  });
  const subscriptions = new Map<number, Subscription>();
  client.onStateChange((state) => {
    const { status } = state;
    if (status === "connected") emit({ type: "state", status, detail: state.node });
    if (status === "reconnecting") emit({ type: "state", status, detail: state.reason });
    if (status === "closed") emit({ type: "state", status, detail: state.error.code });
  });

  function emitError(id: number, { source, code, outcome, data }: CurlewError): void {
    emit({ type: "error", id, error: { source, code, outcome, data: writeValue(data) } });
  }

  async function runRequest(command: Exclude<Command, { op: "token" }>): Promise<void> {
    const { id } = command;
    if (command.op === "leave") {
      subscriptions.get(id)?.leave();
    } else if (command.op === "join") {
      const subscription = await client.join(command.rooms, {
        query: { name: command.name, args: readArguments(command.args) },
        onJoined: (result) => emit({ type: "result", id, result: writeValue(result) }),
        onEvent: ({ data }) => emit({ type: "item", id, item: { event: writeValue(data) } }),
        onGap: ({ reason }) => emit({ type: "item", id, item: { gap: reason } }),
        onRemoved: ({ error }) => emit({ type: "item", id, item: { removed: error.code } }),
      });
      subscriptions.set(id, subscription);
    } else if (command.op === "watch") {
      const query = new LiveQuery(client, { name: command.name, args: readArguments(command.args) });
      query.subscribe(() => {
        const { status, result, seq = 0, error } = query.getSnapshot();
        if (error === undefined) {
          emit({ type: "item", id, item: { result: writeValue(result), seq, isLive: status === "live" } });
        } else if (error.outcome === "rejected" || error.code === "overloaded") {
          emit({ type: "item", id, item: { error: error.code, seq, isLive: error.outcome === "rejected" } });
        } else {
          emitError(id, error);
        }
      });
    } else if (command.op === "echo") {
      const args = { big: BigInt(command.big), bytes: Uint8Array.from(command.bytes), count: command.count };
      const { big, bytes, count } = await client.query<typeof args>("echo", args);
      const text = typeof bytes === "string" ? bytes : Buffer.from(bytes).toString("base64");
      emit({ type: "result", id, result: { big: String(big), bytes: text, count } });
    } else {
      const result = await client[command.op](command.name, readArguments(command.args), {
        retry: command.retry ?? true,
      });
      emit({ type: "result", id, result: writeValue(result) });
    }
  }

  return {
    sendCommand(command) {
      if (command.op === "token") return tokenReceivers.shift()?.(command.token);
      runRequest(command).catch((error: CurlewError) => emitError(command.id, error));
    },
    stop: () => client.close(),
  };
}
