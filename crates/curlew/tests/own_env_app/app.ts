// Release 0.3.0 had no `ctx.env`, so an application could use that name. `backup-0.3.0.tar.gz` has this one.

import { query, t } from "@curlew/server";

export const getCurrency = query({
  args: { member: t.string() },
  handler: (ctx, { member }) => Reflect.get({ [member]: { currency: "EUR" }, ...ctx }, member).currency,
});
