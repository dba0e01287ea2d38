// The declarations that connect an application to the outside: actions, endpoints and presence.

import type { MutationContext, QueryContext, TaskContext } from "./context.js";
import { declareTask, registerDeclaration, type Task, type TaskOptions } from "./declarations.js";
import type {
  ActionRequest,
  ActionResponse,
  EndpointRequest,
  EndpointResponse,
  PathParameters,
} from "./http.js";
import * as http from "./http.js";
import { checkFunction, checkStrings, readOptions } from "./options.js";
import type { Fields, InferFields } from "./types.js";

/**
 * The functions of a declaration that the cluster calls, by the suffix of their names in the catalog. Each takes
 * and returns the encoded forms of `http.ts`.
 */
export type Callbacks = { readonly [suffix: string]: (ctx: never, input: never) => unknown };

/** The limits of an action's requests. */
interface ActionLimits {
  /** The time for one attempt, from resolving the host to the end of the response. */
  readonly timeoutMs?: number;
  /** The most requests of this action that are in flight at once. */
  readonly concurrency?: number;
  /** The most of those that go to one origin: by default three quarters of a given `concurrency`, or else 256. */
  readonly concurrencyPerOrigin?: number;
}

/** A declared action. It is scheduled like a task. */
export interface Action<A extends Fields = Fields> extends Task<A>, ActionLimits {
  readonly callbacks: Callbacks;
}

/** A declared endpoint. */
export interface Endpoint {
  readonly kind: "endpoint";
  readonly method: string;
  readonly path: string;
  readonly callbacks: Callbacks;
}

/** A declared presence. */
export interface Presence {
  readonly kind: "presence";
  readonly roles?: readonly string[];
  readonly graceMs?: number;
  readonly callbacks: Callbacks;
}

/** Declares a task that sends an HTTP request once its scheduling has committed, and then handles the response. */
export function action<A extends Fields = Record<never, never>>(
  options: TaskOptions<A> &
    ActionLimits & {
      /** Builds the request of each attempt, on committed state. */
      request: (
        ctx: QueryContext<null> & Pick<TaskContext, "task">,
        args: InferFields<NoInfer<A>>,
        occurrence: { readonly idempotencyKey: string },
      ) => ActionRequest;
      /** Commits once, after the last attempt. */
      handler?: (ctx: TaskContext, args: InferFields<NoInfer<A>>, response: ActionResponse) => void;
    },
): Action<A> {
  const callbacks: Callbacks = {
    request: (ctx, [args, idempotencyKey]: [never, string]) =>
      http.encodeRequest(options.request(ctx, args, { idempotencyKey })),
    handler: (ctx, [args, response]: [never, http.EncodedActionResponse]) =>
      options.handler?.(ctx, args, http.decodeActionResponse(response)),
  };
  const ownKeys = ["request", "timeoutMs", "concurrency", "concurrencyPerOrigin"];
  const declaration = declareTask<Action<A>>("an action", options, ownKeys, { callbacks });
  checkFunction("the request of an action", options.request);
  if (options.handler !== undefined) checkFunction("the handler of an action", options.handler);
  return declaration;
}

/** Declares a mutation that HTTP requests to `/v1/http/PATH` call, without a token. */
export function endpoint<const Path extends string>(options: {
  method: "GET" | "POST" | "PUT" | "PATCH" | "DELETE";
  /** It starts with `/`. A segment `:NAME` matches any one segment. */
  path: Path;
  /** Accepts the request by returning `true`. */
  verify: (ctx: QueryContext<null>, request: EndpointRequest<PathParameters<Path>>) => boolean;
  handler: (
    ctx: MutationContext<null>,
    request: EndpointRequest<PathParameters<Path>>,
    // biome-ignore lint/suspicious/noConfusingVoidType: a handler without a return statement returns void.
  ) => EndpointResponse | void;
}): Endpoint {
  readOptions("an endpoint", options, ["method", "path", "verify", "handler"]);
  const { method, path } = options;
  checkStrings("the method and the path of an endpoint", [method, path]);
  checkFunction("the verify of an endpoint", options.verify);
  checkFunction("the handler of an endpoint", options.handler);
  const callbacks: Callbacks = {
    verify: (ctx, input) => options.verify(ctx, http.decodeEndpointRequest(input) as never),
    handler: (ctx, input) =>
      http.encodeResponse(options.handler(ctx, http.decodeEndpointRequest(input) as never) ?? {}),
  };
  return registerDeclaration({ kind: "endpoint", method, path, callbacks });
}

/** Declares the mutations that run when a subject's first connection opens, and after its last has closed. */
export function presence(options: {
  /** Only the connections whose token has one of these roles count. By default, all with a token do. */
  roles?: readonly string[];
  /** How long a subject stays online without a connection. */
  graceMs?: number;
  onOnline?: (ctx: MutationContext<null>, subject: string) => void;
  onOffline?: (ctx: MutationContext<null>, subject: string) => void;
}): Presence {
  readOptions("a presence", options, ["roles", "graceMs", "onOnline", "onOffline"]);
  const { roles, graceMs } = options;
  if (roles !== undefined) checkStrings("the roles of a presence", roles);
  for (const name of ["onOnline", "onOffline"] as const) {
    if (options[name] !== undefined) checkFunction(`the ${name} of a presence`, options[name]);
  }
  const callbacks: Callbacks = {
    onOnline: (ctx, subject) => options.onOnline?.(ctx, subject),
    onOffline: (ctx, subject) => options.onOffline?.(ctx, subject),
  };
  return registerDeclaration({ kind: "presence", roles, graceMs, callbacks });
}
