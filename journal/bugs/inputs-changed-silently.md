# Four inputs were changed or ignored silently

**Found by** independent model testers of the compiler, the imports and the clients, as leads that later ones reproduced. Each was also in 0.4.0.

| It showed as | Cause | Fix | Test |
|---|---|---|---|
| `t.json().default({ n: 5n })` gave `{ n: "5" }`. So did bytes, and either in a `string`. A bigint could become bytes. | A manifest's defaults pass through JSON before their check. | `@curlew/server` refuses the deploy. | `errors::a_bad_top_level_refuses_the_deploy` |
| A `t.json()` value with a duplicate key lost the first value in a call, and an import stored both. | Only declared objects were checked. | It is refused in a client's JSON or MessagePack, and in imports. | `check::a_json_value_may_repeat_a_key_only_if_it_is_stored` |
| `room=zone:%ff` listened to the room of U+FFFD, and so missed its events. | The query string was decoded with replacement. Only live queries checked it. | Both kinds of stream check it. | The table of refused requests in `server` of `curlew-gateway` |
| An `async` function of the top level threw, and the application deployed with its work half done. | Only calls and tests looked for rejected promises. | The deploy fails with the reason and its location. | `errors::a_bad_top_level_refuses_the_deploy`, `stored_bundles::only_a_new_deploy_is_refused_for_an_unhandled_rejection` |

**Stored state.** A stored bundle loads and can be rolled back to as before, because the bundle asks for both checks. A stored value with a duplicate key
stays readable, and its row can be changed.

**Unchanged.** An endpoint's `query` is decoded as by `URLSearchParams`, and its handler has the original text. `t.bigint().default("5")` is exact, and is still accepted.

**Cost.** The keys of each JSON object in arguments are sorted once. The export of a row that 0.4.0 imported with a duplicate key is refused by `import`, which names the key.
