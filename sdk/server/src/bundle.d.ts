// The names that the bundler and the interpreter supply to `entry.ts`.

declare module "curlew:application" {}

declare const curlewRegisterApplication: {
  (application: object): void;
  /** Returns and clears the first error for reading the time, `crypto` or `ctx` outside a call. Release 0.4.0 lacks it. */
  readonly takeFailure?: () => Error | undefined;
};

declare module "curlew:tests" {}
