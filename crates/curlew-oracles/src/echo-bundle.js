const echo = { kind: "query", handler: (_context, args) => args };
const others = ["jobs", "zone", "account", "state", "flag", "user", "lobby", "expire"];
curlewRegisterApplication({
  formatVersion: 1,
  declarations: { ...Object.fromEntries(others.map((name) => [name, { handler() {} }])), echo },
  AppError: class extends Error {},
});
