// One client's part of a saved value, and how the mutations of a client that has ended pass to another.
//
// Each saved mutation has one owner, which alone may send it. A client takes over all the mutations of
// another at once. The previous owner, should it still run, learns of that in its next write, and every first
// send waits for a write. So no mutation is ever sent under two identities.

import { createSessionId } from "./platform.ts";
import { type KeyValueStorage, SharedKey, sleep } from "./shared-key.ts";
import {
  createValueFormat,
  type SavedState,
  type StoredMutation,
  type StoredValue,
  type Takeover,
} from "./stored-value.ts";

/** Each restart with pending mutations adds a takeover, which matters only while the old owner runs. */
const MAX_TAKEOVER_COUNT = 64;
/** Without locks, how long after a write another process's concurrent update may still overwrite it. */
const VERIFICATION_DELAY_MS = 50;

type Subject = SavedState["subject"];

function describeMutations(mutations: StoredMutation[]): string {
  return mutations.map(({ id, body }) => `${id} ${body.firstSend?.firstSentMs}`).join();
}

/** What earlier clients saved under one key, and where one new client saves. */
export class ClientStore<AppState = unknown> {
  private readonly owner = createSessionId();
  private readonly sharedKey: SharedKey<StoredValue>;
  private loadedState: SavedState = { rooms: [], mutations: [] };
  private registration: Promise<() => void> | undefined;
  /** The result of `describeMutations` for this client's mutations in its last write. */
  private writtenMutations = "";
  /** The highest id that was restored, or written with a `firstSend`. */
  private lastSendableId = 0;
  /** For the client only. The latest takeover of its mutations that a write has found. */
  takeover: Takeover | undefined;

  private constructor(
    private readonly storage: KeyValueStorage,
    private readonly key: string,
    /** The owners at the time of `open`. Without global locks, they are presumed to have crashed. */
    private readonly earlierOwners: Set<string | undefined>,
    /** For the client only. Whether it saves nothing but the mutations that it took over. */
    readonly isAuxiliary: boolean,
  ) {
    this.sharedKey = new SharedKey(storage, key, createValueFormat(key));
  }

  /** Use a different `key` for each user. Rejects if the value cannot be read or written. */
  static async open<AppState = unknown>(
    storage: KeyValueStorage,
    key: string,
  ): Promise<ClientStore<AppState>> {
    const store = new ClientStore<AppState>(storage, key, new Set(), false);
    await store.sharedKey.updateValue((value) => {
      for (const { owner } of value.mutations) store.earlierOwners.add(owner);
      store.loadedState = { ...value, mutations: [] };
      return store.takeOverOrphans(value, value.subject);
    });
    return store;
  }

  /** What `captureState` returned for the last save, or `undefined` at the first start. */
  get appState(): AppState | undefined {
    return this.loadedState.appState as AppState | undefined;
  }

  /** For the client only. Returns whether its mutation `id` belongs to another client. */
  isTaken(id: number): boolean {
    return id <= (this.takeover?.lastTakenId ?? 0);
  }

  /** For the client only. A second client would start from an outdated state. */
  claimState(): SavedState {
    if (this.registration) throw new Error("a ClientStore serves one client: call ClientStore.open again");
    this.registration = this.sharedKey.registerOwner(this.owner);
    return this.loadedState;
  }

  /** For the client only. Lets other clients take over its mutations. */
  async releaseState(): Promise<void> {
    (await this.registration)?.();
  }

  /** For the client only. `isReleased` marks its last write. */
  async writeState(savedState: SavedState, isReleased: boolean): Promise<void> {
    await this.registration;
    let isShared = false;
    await this.sharedKey.updateValue((value) => {
      const { mutations, ...state } = savedState;
      const { owner } = this;
      this.detectTakeover(value, mutations);
      const ownMutations = mutations
        .filter(({ id }) => !this.isTaken(id))
        .map((mutation) => ({ ...mutation, owner, subject: state.subject, isReleased }));
      for (const { id, body } of ownMutations)
        if (body.firstSend) this.lastSendableId = Math.max(this.lastSendableId, id);
      const otherMutations = value.mutations.filter((mutation) => mutation.owner !== owner);
      isShared = otherMutations.length > 0 || (isReleased && ownMutations.length > 0);
      this.writtenMutations = describeMutations(ownMutations);
      return {
        ...value,
        ...(this.isAuxiliary ? {} : state),
        mutations: [...otherMutations, ...ownMutations],
      };
    });
    if (!isShared || this.sharedKey.hasGlobalLocks) return;
    await sleep(VERIFICATION_DELAY_MS);
    if (await this.isOutdated()) await this.writeState(savedState, isReleased);
  }

  /** For the client only. Returns whether another client has taken over or overwritten its mutations. */
  async isOutdated(): Promise<boolean> {
    const { mutations } = await this.sharedKey.readValue();
    return describeMutations(mutations.filter(({ owner }) => owner === this.owner)) !== this.writtenMutations;
  }

  /** For the client only. Returns a store with the mutations of one client of `subject` that has ended. */
  async openAuxiliaryStore(subject: string | null): Promise<ClientStore | undefined> {
    if ((await this.findOrphan(await this.sharedKey.readValue(), subject)) === undefined) return undefined;
    const store = new ClientStore(this.storage, this.key, this.earlierOwners, true);
    await store.sharedKey.updateValue((value) => store.takeOverOrphans(value, subject));
    return store.loadedState.mutations.length > 0 ? store : undefined;
  }

  /** Records a new takeover, and applies it to `mutations`, which are about to be written. */
  private detectTakeover({ takeovers = [] }: StoredValue, mutations: SavedState["mutations"]): void {
    const ids = takeovers.flatMap(({ owner, lastId }) => (owner === this.owner ? lastId : []));
    const lastTakenId = Math.max(0, ...ids);
    if (this.isTaken(lastTakenId)) return;
    const { lastSendableId } = this;
    const session = createSessionId();
    this.takeover = { lastTakenId, lastSendableId, session };
    for (const { id, body } of mutations) if (id > lastSendableId) body.session = session;
  }

  /** Returns a mutation of `subject` whose owner has ended. An unknown subject matches any. */
  private async findOrphan(value: StoredValue, subject: Subject): Promise<StoredMutation | undefined> {
    const candidates = value.mutations.filter(
      (mutation) =>
        mutation.owner !== this.owner &&
        (mutation.subject === subject || mutation.subject === undefined || subject === undefined),
    );
    if (candidates.length === 0) return undefined;
    const runningOwners = new Set<string | undefined>(await this.sharedKey.listRunningOwners());
    const mayHaveEnded = ({ owner, isReleased }: StoredMutation) =>
      isReleased || this.sharedKey.hasGlobalLocks || this.earlierOwners.has(owner);
    return candidates.find((mutation) => !runningOwners.has(mutation.owner) && mayHaveEnded(mutation));
  }

  /** Loads the mutations of one owner that has ended, and returns the value in which they are this client's. */
  private async takeOverOrphans(value: StoredValue, subject: Subject): Promise<StoredValue | undefined> {
    const orphan = await this.findOrphan(value, subject);
    if (orphan === undefined) return undefined;
    const mutations = value.mutations
      .filter(({ owner }) => owner === orphan.owner)
      .map((mutation) => ({ ...mutation, owner: this.owner, isReleased: false }));
    this.loadedState.subject = subject === undefined ? orphan.subject : subject;
    this.loadedState.mutations = mutations.map((mutation) => ({ ...mutation, body: { ...mutation.body } }));
    this.writtenMutations = describeMutations(mutations);
    this.lastSendableId = mutations[mutations.length - 1]?.id ?? 0;
    const takeover = { owner: orphan.owner, lastId: this.lastSendableId };
    return {
      ...value,
      mutations: [...value.mutations.filter(({ owner }) => owner !== orphan.owner), ...mutations],
      takeovers: [...(value.takeovers ?? []), takeover].slice(-MAX_TAKEOVER_COUNT),
    };
  }
}
