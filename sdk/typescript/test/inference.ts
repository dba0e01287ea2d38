// Checked by `npm run typecheck` only: types flow from generated functions, and wrong code fails to compile.

import { expectTypeOf } from "vitest";
import {
  type CurlewClient,
  LiveQuery,
  type MutationCall,
  type QueryCall,
  type RoomAddress,
} from "../src/index.ts";
import { useLiveList, useLiveQuery } from "../src/react.ts";

interface Job {
  id: number;
}

declare const client: CurlewClient;
declare function listJobs(args: { zone: number }): QueryCall<Job[]>;
declare function acceptJob(args: { jobId: number }): MutationCall<Job>;
declare function zone(key: number): RoomAddress<{ assigned: Job; renamed: string }>;

expectTypeOf(client.query(listJobs({ zone: 1 }))).toEqualTypeOf<Promise<Job[]>>();
expectTypeOf(client.mutate(acceptJob({ jobId: 1 }), { timeoutMs: 1 })).toEqualTypeOf<Promise<Job>>();
expectTypeOf(client.query("listJobs")).toEqualTypeOf<Promise<unknown>>();
// @ts-expect-error A mutation is not a query.
client.query(acceptJob({ jobId: 1 }));
// @ts-expect-error A query is not a mutation.
client.mutate(listJobs({ zone: 1 }));

client.join([zone(1), zone(2)], {
  query: listJobs({ zone: 1 }),
  onJoined: (jobs) => expectTypeOf(jobs).toEqualTypeOf<Job[]>(),
  onEvent(event) {
    if (event.name === "assigned") expectTypeOf(event.data).toEqualTypeOf<Job>();
    else expectTypeOf(event.data).toEqualTypeOf<string>();
  },
});
client.join("zone:1", { onEvent: ({ name }) => expectTypeOf(name).toEqualTypeOf<string>() });

// @ts-expect-error A mutation cannot be watched.
new LiveQuery(client, acceptJob({ jobId: 1 }));

export function useCheckedTypes(): void {
  const jobs = useLiveQuery(listJobs({ zone: 1 }));
  if (jobs.status === "live") expectTypeOf(jobs.result).toEqualTypeOf<Job[]>();
  expectTypeOf(jobs.previousResult).toEqualTypeOf<Job[] | undefined>();
  expectTypeOf(useLiveList({ query: listJobs({ zone: 1 }) }).rows).toEqualTypeOf<readonly Job[]>();
}
