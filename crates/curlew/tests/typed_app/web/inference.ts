// Checked by tsc against the generated api.ts: types reach the client, and wrong code fails to compile.

import { type CurlewClient, LiveList, LiveQuery } from "@curlew/client";
import { delete_, type ItemsRow, list, lobby, putItem, shelf } from "./api";
import { putItem as putBinaryItem } from "./msgpack-api";

export async function checkTypes(client: CurlewClient): Promise<void> {
  const item = await client.mutate(putItem({ shop: "a", code: 1n, sizes: [{ "width-cm": 1 }, null] }));
  item satisfies ItemsRow & { code: string; photo: string | null; sizes: ({ from: boolean } | null)[] };
  (await client.mutate(putBinaryItem({ shop: "a", code: 1n }))) satisfies { code: bigint };
  (await client.query(list())) satisfies (number | null)[];
  // @ts-expect-error A required argument is missing.
  putItem({ shop: "a" });
  // @ts-expect-error The enum has no such value.
  putItem({ shop: "a", code: 1n, state: "used" });
  // @ts-expect-error The row has no such field.
  item.title;
  // @ts-expect-error A result without `returns` is unknown.
  (await client.mutate(delete_())).id;
  // @ts-expect-error A query is not a mutation.
  client.mutate(list());
  // @ts-expect-error The room has no key.
  lobby(1);
  new LiveList(client, { query: list() }).getSnapshot().rows satisfies readonly (number | null)[];
  const { result } = new LiveQuery(client, list()).getSnapshot();
  result satisfies (number | null)[] | undefined;
  // @ts-expect-error A query that is loading has no result.
  result.length;
  client.mutate(delete_(), {
    optimistic(store) {
      store.update(list(), (numbers) => [...numbers, 1]);
      // @ts-expect-error The result has no strings.
      store.update(list(), (numbers) => [...numbers, "1"]);
    },
  });

  client.join(shelf(true), {
    onEvent(event) {
      if (event.name === "sold out") event.data satisfies number;
      if (event.name === "$change") event.data satisfies { key: [string, string]; row: ItemsRow | null };
      // @ts-expect-error This event's data is a string.
      if (event.name === "moved") event.data satisfies number;
    },
  });
}
