// 1 is the first schema, 2 adds a field, and 3 adds a unique index. The simulator bundles all three.
export const VERSION: number = 1;
