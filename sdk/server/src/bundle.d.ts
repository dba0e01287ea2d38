// The names that the bundler and the interpreter supply to `entry.ts`.

declare module "curlew:application" {}

declare function curlewRegisterApplication(application: object): void;

declare module "curlew:tests" {}
