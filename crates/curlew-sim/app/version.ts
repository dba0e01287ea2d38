// 1 is the first schema, 2 adds a field and a cron task, 3 adds a unique index and stops that task, and
// 4 adds references and another cron schedule. The simulator bundles all four.
export const VERSION: number = 1;
