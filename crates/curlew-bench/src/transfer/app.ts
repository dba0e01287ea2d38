// The application of the `transfer` profile: accounts, and transfers between two of them.

import { AppError, mutation, query, t, table } from "@curlew/server";

export const accounts = table({ id: t.int(), balance: t.int() }, { primaryKey: "id" });

/** Opens the accounts with ids from `fromId` up to but not including `toId`. */
export const openAccounts = mutation({
  args: { fromId: t.int(), toId: t.int(), balance: t.int() },
  handler(ctx, { fromId, toId, balance }) {
    for (let id = fromId; id < toId; id++) ctx.db.insert(accounts, { id, balance });
  },
});

/** Moves `amount`, and returns the new balances of the payer and the payee. */
export const transfer = mutation({
  args: { payerId: t.int(), payeeId: t.int(), amount: t.int() },
  access: ["teller"],
  handler(ctx, { payerId, payeeId, amount }) {
    const payer = ctx.db.get(accounts, payerId);
    const payee = ctx.db.get(accounts, payeeId);
    if (payer === null || payee === null || payerId === payeeId || amount < 1) {
      throw new AppError("invalid_transfer", "expected two distinct accounts and a positive amount");
    }
    if (payer.balance < amount) throw new AppError("insufficient_funds", `the balance is ${payer.balance}`);
    const payerBalance = payer.balance - amount;
    const payeeBalance = payee.balance + amount;
    ctx.db.update(accounts, payerId, { balance: payerBalance });
    ctx.db.update(accounts, payeeId, { balance: payeeBalance });
    return [payerBalance, payeeBalance];
  },
});

/** The accounts with ids from `fromId` up to but not including `toId`. */
export const exportAccounts = query({
  args: { fromId: t.int(), toId: t.int() },
  handler: (ctx, { fromId, toId }) => ctx.db.scan(accounts, { from: fromId, to: toId }),
});
