// The public API of `@curlew/server/testing`, which `curlew test` provides.

export type {
  Identity,
  TaskAttempt,
  TestApp,
  TestCaller,
  TestEvent,
  TestSubscription,
} from "./testing-app.js";
export { CallError } from "./testing-app.js";
export { expect } from "./testing-expect.js";
export { test } from "./testing-registry.js";
