// The HTTP messages of actions and endpoints, and their conversion from and to those of `curlew_types::http`.

import { checkOptions } from "./options.js";

// An application's `tsconfig.json` need not include `globals.d.ts`.
declare const TextEncoder: new () => { encode(text: string): Uint8Array };
declare const TextDecoder: new () => { decode(bytes: Uint8Array): string };

/** A message's headers. An array is sent as several headers, and `undefined` as none. */
export type OutgoingHeaders = { readonly [name: string]: string | readonly string[] | undefined };

/** A message that the application sends. A string is sent as UTF-8. */
export interface OutgoingMessage {
  readonly headers?: OutgoingHeaders | undefined;
  readonly body?: string | Uint8Array | null | undefined;
}

/** A message that the application has received. */
export interface IncomingMessage {
  /** By lower-case name. The values of a repeated header are joined with `", "`. */
  readonly headers: { readonly [name: string]: string | undefined };
  readonly body: Uint8Array;
  /** Decodes `body` as UTF-8. */
  text(): string;
  /** Parses `body` as JSON, and throws `SyntaxError` if it is none. The result is not checked against `T`. */
  // biome-ignore lint/suspicious/noExplicitAny: as for `JSON.parse`, only the application knows the shape.
  json<T = any>(): T;
}

/** The request that an action sends. */
export interface ActionRequest extends OutgoingMessage {
  /** A string, or a `URL`. */
  readonly url: string | { readonly href: string };
  /** It is `GET` by default, or `POST` with a body. */
  readonly method?: string | undefined;
}

/** What became of an action's last attempt. */
export interface ActionResponse extends IncomingMessage {
  /** Whether `status` is from 200 to 299. */
  readonly ok: boolean;
  /** It is 0 if the attempt got no response. */
  readonly status: number;
  /** Why `status` is 0, or else `null`. */
  readonly error: string | null;
  /** Whether some attempt may have taken effect without saying so, as after a timeout or a 504. */
  readonly isUncertain: boolean;
}

/** The names that follow a colon in the segments of `Path`. */
export type PathParameters<Path extends string> = string extends Path
  ? string
  : Path extends `${string}/:${infer Rest}`
    ? Rest extends `${infer Name}/${infer Tail}`
      ? Name | PathParameters<`/${Tail}`>
      : Rest
    : never;

/** A request to an endpoint. */
export interface EndpointRequest<Parameter extends string = string> extends IncomingMessage {
  readonly method: string;
  /** The path after `/v1/http` and the query string, as they were sent. */
  readonly target: string;
  /** The decoded segments that the endpoint's path names. */
  readonly params: { readonly [Name in Parameter]: string };
  /** The decoded query string. A repeated name has its last value. */
  readonly query: { readonly [name: string]: string | undefined };
}

/** The response of an endpoint. */
export interface EndpointResponse extends OutgoingMessage {
  /** From 200 to 599. It is 200 by default. */
  readonly status?: number | undefined;
}

type Pairs = readonly (readonly [string, string])[];

/** The members of an encoded message. */
export interface EncodedMessage {
  readonly headers: Pairs;
  readonly body: Uint8Array;
}

/** A promise or a `Map` has no own members, and would pass for an empty object. */
function checkPlainObject(description: string, value: unknown): void {
  if (Object.prototype.toString.call(value) !== "[object Object]") {
    throw new TypeError(`${description} must be a plain object`);
  }
}

function decodeMessage({ headers: pairs, body }: EncodedMessage): IncomingMessage {
  const headers = new Map<string, string>();
  for (const [name, value] of pairs) {
    headers.set(name, headers.has(name) ? `${headers.get(name)}, ${value}` : value);
  }
  const text = () => new TextDecoder().decode(body);
  return { headers: Object.fromEntries(headers), body, text, json: () => JSON.parse(text()) };
}

export function encodeMessage(description: string, { headers = {}, body }: OutgoingMessage): EncodedMessage {
  checkPlainObject(`the headers of ${description}`, headers);
  const pairs: [string, string][] = [];
  for (const [name, values] of Object.entries(headers)) {
    for (const value of Array.isArray(values) ? values : values === undefined ? [] : [values]) {
      if (typeof value !== "string") throw new TypeError(`the header ${name} must be a string`);
      pairs.push([name.toLowerCase(), value]);
    }
  }
  if (body instanceof Uint8Array) return { headers: pairs, body };
  if (typeof (body ?? "") !== "string") {
    throw new TypeError(`the body of ${description} must be a string or a Uint8Array; use JSON.stringify`);
  }
  return { headers: pairs, body: new TextEncoder().encode(body ?? "") };
}

/** Returns the form of `OutboundRequest`. */
export function encodeRequest(request: ActionRequest): object {
  checkOptions("a request", request, ["url", "method", "headers", "body"]);
  const { url, body = null, method = body === null ? "GET" : "POST" } = request;
  const href = typeof url === "string" ? url : url?.href;
  if (typeof href !== "string") {
    throw new TypeError("the url of a request must be a string or a URL");
  }
  return { method: String(method).toUpperCase(), url: href, ...encodeMessage("a request", request) };
}

/** Returns the form of `HttpResponse`. */
export function encodeResponse(response: EndpointResponse = {}): object {
  checkPlainObject("a response", response);
  checkOptions("a response", response, ["status", "headers", "body"]);
  const { status = 200 } = response;
  if (!Number.isInteger(status) || status < 200 || status > 599) {
    throw new RangeError(`the status of a response is ${status}, expected an integer from 200 to 599`);
  }
  return { status, ...encodeMessage("a response", response) };
}

/** Returns `message` with its headers as an object, and with `text` and `json`. */
export function decodeHttpMessage<M extends EncodedMessage>(
  message: M,
): Omit<M, "headers" | "body"> & IncomingMessage {
  return { ...message, ...decodeMessage(message) };
}

/** The form of `ActionResponse`. */
export type EncodedActionResponse = EncodedMessage & Pick<ActionResponse, "status" | "error" | "isUncertain">;

export function decodeActionResponse(response: EncodedActionResponse): ActionResponse {
  return { ...decodeHttpMessage(response), ok: response.status >= 200 && response.status < 300 };
}

/** An `InboundRequest`, and the parameters of the path that it matches. */
export type EncodedEndpointRequest = [
  request: EncodedMessage & { method: string; target: string; query: Pairs },
  parameters: Pairs,
];

export function decodeEndpointRequest([request, parameters]: EncodedEndpointRequest): EndpointRequest {
  const [params, query] = [Object.fromEntries(parameters), Object.fromEntries(request.query)];
  return { method: request.method, target: request.target, params, query, ...decodeMessage(request) };
}
