// The calls of test/app, as generated code would declare them.

import { join } from "node:path";
import { onTestFinished } from "vitest";
import { CurlewClient, type MutationCall, type QueryCall } from "../../src/node.ts";
import { REPOSITORY_DIRECTORY, startDevCluster, WAIT_OPTIONS } from "./local-cluster.ts";

export interface Order {
  id: number;
  shop: number;
  title: string;
}

export const listOrders = (args: { shop: number; limit?: number }): QueryCall<Order[]> => ({
  name: "listOrders",
  args,
});
export const listAllOrders = (): QueryCall<Order[]> => ({ name: "listAllOrders" });
export const countOrders = (): QueryCall<number> => ({ name: "countOrders" });
export const saveOrder = (args: Order): MutationCall<null> => ({ kind: "mutation", name: "saveOrder", args });

export async function startOrderCluster(nodeCount: number) {
  const appDirectory = join(REPOSITORY_DIRECTORY, "sdk/typescript/test/app");
  const { cluster, urls, mintToken, stop } = await startDevCluster(appDirectory, nodeCount);
  onTestFinished(stop);
  const client = new CurlewClient({ urls, token: mintToken, timeoutMs: WAIT_OPTIONS.timeout });
  onTestFinished(() => client.close());
  return { cluster, client, mintToken };
}
