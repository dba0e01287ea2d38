// React hooks. The application creates and closes the client, and hands it to `CurlewProvider`.

import {
  createContext,
  createElement,
  type ReactElement,
  type ReactNode,
  useCallback,
  useContext,
  useEffect,
  useMemo,
  useRef,
  useState,
  useSyncExternalStore,
} from "react";
import type { ConnectionState, CurlewClient } from "./client.ts";
import { encodeCallKey, encodeComparisonKey } from "./comparison-key.ts";
import { LiveList, type LiveListOptions, type LiveListSnapshot } from "./live-list.ts";
import { LiveQuery } from "./live-query.ts";
import type { LiveQuerySnapshot } from "./live-view.ts";
import { type CallOptions, overrideOptions } from "./options.ts";
import type { MutationCall, QueryCall } from "./typed.ts";

const ClientContext = createContext<CurlewClient | undefined>(undefined);

export function CurlewProvider(props: { client: CurlewClient; children?: ReactNode }): ReactElement {
  return createElement(ClientContext.Provider, { value: props.client }, props.children);
}

export function useClient(): CurlewClient {
  const client = useContext(ClientContext);
  if (client === undefined) throw new Error("Curlew's hooks need a CurlewProvider above the component");
  return client;
}

export function useConnectionState(): ConnectionState {
  const client = useClient();
  const subscribe = useCallback((listener: () => void) => client.onStateChange(listener), [client]);
  const getState = () => client.state;
  return useSyncExternalStore(subscribe, getState, getState);
}

/** Returns a reference to the `value` of the last committed render. */
function useLatest<Value>(value: Value): { readonly current: Value } {
  const reference = useRef(value);
  useEffect(() => {
    reference.current = value;
  });
  return reference;
}

export type LiveQueryState<Result> = LiveQuerySnapshot<Result> & {
  /** The last committed result of the component's earlier calls, for showing while this one loads. */
  readonly previousResult: Result | undefined;
  reload(): void;
};

/** Watches `call` while the component is mounted. Calls are compared by value. */
export function useLiveQuery<Result>(call: QueryCall<Result>): LiveQueryState<Result> {
  const client = useClient();
  // biome-ignore lint/correctness/useExhaustiveDependencies: the encoded call stands for `call`.
  const query = useMemo(() => new LiveQuery(client, call), [client, encodeCallKey(call)]);
  const snapshot = useSyncExternalStore(query.subscribe, query.getSnapshot, query.getSnapshot);
  const lastLoaded = useRef<{ client: CurlewClient; result: Result }>(undefined);
  // Another client may be another user's, so its result is not carried over.
  // biome-ignore lint/correctness/useExhaustiveDependencies: the value is taken when `query` is replaced.
  const previousResult = useMemo(
    () => (lastLoaded.current?.client === client ? lastLoaded.current.result : undefined),
    [query],
  );
  useEffect(() => {
    if (snapshot.committedResult !== undefined)
      lastLoaded.current = { client, result: snapshot.committedResult };
  }, [client, snapshot]);
  return useMemo(
    () => ({ ...snapshot, previousResult, reload: query.reload }),
    [snapshot, previousResult, query],
  );
}

/**
 * Follows a live list while the component is mounted. The list is replaced when an option other than a
 * function changes by value, or an item of `dependencies` does: pass what `compare` captures.
 */
export function useLiveList<Row>(
  options: LiveListOptions<Row>,
  dependencies: readonly unknown[] = [],
): LiveListSnapshot<Row> & { reload(): void; loadMore(): void } {
  const client = useClient();
  const latest = useLatest(options);
  const { query, pageSize, limit, primaryKey, orderBy, order } = options;
  const hasOnChange = options.onChange !== undefined;
  const optionsKey = encodeComparisonKey([
    encodeCallKey(query),
    pageSize,
    limit,
    primaryKey,
    orderBy,
    order,
    hasOnChange,
  ]);
  // biome-ignore lint/correctness/useExhaustiveDependencies: the encoded options stand for `options`.
  const list = useMemo(() => {
    const onChange: LiveListOptions<Row>["onChange"] = (change, record) =>
      latest.current.onChange?.(change, record);
    return new LiveList(client, overrideOptions(options, hasOnChange ? { onChange } : {}));
  }, [client, optionsKey, ...dependencies]);
  const snapshot = useSyncExternalStore(list.subscribe, list.getSnapshot, list.getSnapshot);
  return useMemo(() => ({ ...snapshot, reload: list.reload, loadMore: list.loadMore }), [snapshot, list]);
}

export type QueryState<Result> =
  | { status: "loading"; result?: undefined; error?: undefined }
  | { status: "loaded"; result: Result; error?: undefined }
  | { status: "failed"; result?: undefined; error: unknown };

/** Runs a query once, and again when `call` changes by value or on `reload`. */
export function useQuery<Result>(call: QueryCall<Result>): QueryState<Result> & { reload(): void } {
  const client = useClient();
  const [reloadCount, setReloadCount] = useState(0);
  // biome-ignore lint/correctness/useExhaustiveDependencies: the encoded call stands for `call`.
  const request = useMemo(() => ({ client, call }), [client, encodeCallKey(call), reloadCount]);
  const [answer, setAnswer] = useState<{ request: object; state: QueryState<Result> }>();
  useEffect(() => {
    let isCurrent = true;
    const storeState = (state: QueryState<Result>) => isCurrent && setAnswer({ request, state });
    request.client.query(request.call).then(
      (result) => storeState({ status: "loaded", result }),
      (error) => storeState({ status: "failed", error }),
    );
    return () => {
      isCurrent = false;
    };
  }, [request]);
  const reload = useCallback(() => setReloadCount((count) => count + 1), []);
  return { ...(answer?.request === request ? answer.state : { status: "loading" }), reload };
}

export interface MutationState {
  /** As `CurlewClient.mutate`. A failure is also kept in `error`, so the promise may be ignored. */
  mutate<Result>(call: MutationCall<Result>, options?: CallOptions): Promise<Result>;
  isPending: boolean;
  /** The latest failure since the last call began. */
  error: unknown;
}

export function useMutation(): MutationState {
  const client = useClient();
  const [pendingCount, setPendingCount] = useState(0);
  const [error, setError] = useState<unknown>();
  const mutate = useCallback(
    <Result>(call: MutationCall<Result>, options?: CallOptions) => {
      setError(undefined);
      setPendingCount((count) => count + 1);
      const result = client.mutate(call, options);
      result.catch(setError).finally(() => setPendingCount((count) => count - 1));
      return result;
    },
    [client],
  );
  return { mutate, isPending: pendingCount > 0, error };
}
