// An application with `persistence`, as docs/guide/persistence.md describes it. It reports what it observes, and is stopped
// by a fault. `library` is the client library under test.

const ROOMS = ["chain", "mirror"];
const BURST_INTERVAL_MS = 120;
const MAX_BURST_SIZE = 6;
const MAX_PENDING_COUNT = 200;
/** The same as in curlew_audit/persistence/checks.py. */
const SHORT_TIMEOUT_PERIOD = 10;
const MAX_SHORT_TIMEOUT_MS = 300;
/** Long enough for two scans for the slots of ended clients. */
const DRAIN_DURATION_MS = 2500;

const sleep = (durationMs) => new Promise((resolve) => setTimeout(resolve, durationMs));

/** With `isDraining`, it only sends what earlier clients have saved. Returns a function that closes the client. */
export async function startClient(library, storage, { key, urls, token, isDraining }, sendReport) {
  const name = `${key}/${Date.now()}.${Math.random().toString(36).slice(2, 8)}`;
  const report = (kind, fields) => sendReport(JSON.stringify({ client: name, kind, ...fields }));
  const store = await library.ClientStore.open(storage, key);
  const state = store.appState ?? { heads: {}, pendingIds: {} };
  report("opened", { heads: state.heads });
  let closesInListener = false;

  function handleOutcome(operationId, isRestored, result, error) {
    const wasPending = operationId in state.pendingIds;
    delete state.pendingIds[operationId];
    const failure = error && { code: error.code, outcome: error.outcome, message: error.message };
    report("outcome", { operationId, isRestored, wasPending, result, error: failure });
  }

  function createSubscription(room) {
    let isFirstEvent = true;
    return {
      rooms: room,
      onEvent({ data }) {
        const previous = state.heads[room];
        if (previous && (isFirstEvent || data.parent !== previous.nonce))
          report("event", { previous, entry: data });
        isFirstEvent = false;
        state.heads[room] = data;
        if (closesInListener) client.close();
      },
      onGap: ({ reason }) => report("gap", { reason }),
    };
  }

  const client = new library.CurlewClient({
    urls,
    token,
    onListenerError: (error) => report("error", { message: String(error) }),
    persistence: {
      store,
      captureState: () => state,
      subscriptions: ROOMS.map(createSubscription),
      onRestoredMutation: ({ args, result, error }) => handleOutcome(args.operationId, true, result, error),
    },
  });

  let mutationCount = 0;
  let pendingCount = 0;
  function sendMutation() {
    const hasShortTimeout = ++mutationCount % SHORT_TIMEOUT_PERIOD === 0;
    const timeoutMs = hasShortTimeout ? 1 + Math.random() * MAX_SHORT_TIMEOUT_MS : Infinity;
    const operationId = `${name}/${mutationCount}`;
    state.pendingIds[operationId] = true;
    pendingCount++;
    return client
      .mutate("append", { operationId, uuidCount: 0 }, { timeoutMs })
      .then(
        (result) => handleOutcome(operationId, false, result),
        (error) => handleOutcome(operationId, false, undefined, error),
      )
      .finally(() => pendingCount--);
  }

  async function sendBursts() {
    while (client.state.status !== "closed") {
      for (let count = Math.random() * MAX_BURST_SIZE; count > 0 && pendingCount < MAX_PENDING_COUNT; count--)
        sendMutation();
      const savedCount = mutationCount;
      client.saveState().then(
        () => report("saved", { savedCount }),
        (error) => report("refused save", { message: String(error) }),
      );
      await sleep(Math.random() * 2 * BURST_INTERVAL_MS);
    }
  }

  async function drainMutations() {
    await sendMutation();
    await sleep(DRAIN_DURATION_MS);
    await sendMutation();
    report("drained", { pendingIds: Object.keys(state.pendingIds) });
  }

  const sentMs = Date.now();
  client.query("readHead").then(
    (result) => report("read", { result, sentMs }),
    (error) => report("failed read", { message: String(error) }),
  );
  if (isDraining) drainMutations();
  else sendBursts();

  return async () => {
    closesInListener = Math.random() < 0.5;
    if (closesInListener) await sleep(BURST_INTERVAL_MS);
    client.close();
    await client.saveState().catch((error) => report("refused save", { message: String(error) }));
  };
}
