// Builds the `ctx` of every call, and the helpers that the Rust side calls.

(function createPrelude(natives) {
  const { get, scan, count, insert, upsert, update, emit, toLocalTime } = natives;
  const { getNow, getSubject, getRoles, getClaims, getTaskInfo } = natives;
  const { getVariable, hash, hmac, timingSafeEqual, signToken } = natives;

  /** The code, public message and admin detail of each error that `ctx` has thrown. */
  const systemErrors = new WeakMap();

  // Restoring the snapshot clears these after each call.
  let roles;
  let claims;
  /** The first error for something that is not available where it was used, such as the time at the top level. */
  let failure;

  // It lists no names, so that logging or serializing `ctx` reveals nothing.
  const env = new Proxy(Object.freeze(Object.create(null)), {
    has: (_, name) => typeof name === "string" && getVariable(name) !== null,
    get(_, name) {
      if (typeof name !== "string" || name === "toJSON") return undefined;
      const value = getVariable(name);
      if (value === null)
        throw new ReferenceError(`ctx.env has no variable ${name}; add it to the --env-file`);
      return value;
    },
  });

  function signJwt(claims, { algorithm, key, keyId, ...unknownOptions }) {
    const claimsText = JSON.stringify(claims);
    if (claimsText?.[0] !== "{") throw new TypeError("the claims of signJwt must be an object");
    const [unknownName] = Object.keys(unknownOptions);
    if (unknownName !== undefined) {
      throw new TypeError(`option "${unknownName}" of signJwt is unknown; expected algorithm, key or keyId`);
    }
    return signToken(algorithm, key, JSON.stringify({ alg: algorithm, typ: "JWT", kid: keyId }), claimsText);
  }

  // The getters make a call pay only for what it reads.
  const ctx = {
    db: { get, scan, count, insert, upsert, update, delete: natives.delete },
    tasks: { schedule: natives.scheduleTask, cancel: natives.cancelTask, get: natives.getTask },
    emit,
    toLocalTime,
    revoke: natives.revoke,
    env,
    crypto: { hash, hmac, timingSafeEqual, signJwt },
    auth: {
      get subject() {
        return getSubject();
      },
      get roles() {
        roles ??= getRoles();
        return roles;
      },
      get claims() {
        claims ??= getClaims();
        return claims;
      },
    },
    get now() {
      return getNow();
    },
    get task() {
      return getTaskInfo();
    },
  };

  const prelude = {
    ctx,
    application: undefined,

    createError(code, message, detail) {
      const error = Object.assign(new Error(detail), { code });
      systemErrors.set(error, ["system", code, message, detail]);
      if (code === "procedure_failed") failure ??= error;
      return error;
    },

    /** Returns the source, code, public message and admin detail of a thrown value. */
    classifyError(error) {
      const AppError = prelude.application?.AppError;
      if (AppError && error instanceof AppError && typeof error.code === "string") {
        return ["app", error.code, String(error.message).toWellFormed(), ""];
      }
      const isText = error instanceof Error || Object(error) !== error;
      return (
        systemErrors.get(error) ?? [
          "other",
          "",
          "",
          String(isText ? error : JSON.stringify(error)).toWellFormed(),
        ]
      );
    },
  };

  /** Release 0.4.0 added integrations to the manifest, and `env` and `crypto` to `ctx`, without a new format version. */
  function predatesIntegrations(application) {
    const earlierFailure = failure;
    try {
      return application.describe().integrations === undefined;
    } catch {
      // A deploy describes the bundle again, and reports this error.
      return false;
    } finally {
      failure = earlierFailure;
    }
  }

  globalThis.curlewRegisterApplication = (application) => {
    delete globalThis.curlewRegisterApplication;
    prelude.application = application;
    if (predatesIntegrations(application)) {
      delete ctx.env;
      delete ctx.crypto;
    }
  };
  // The bundle decides whether a caught failure counts, so that a stored one runs as it did when it was deployed.
  globalThis.curlewRegisterApplication.takeFailure = () => {
    const error = failure;
    failure = undefined;
    return error;
  };
  return prelude;
});
