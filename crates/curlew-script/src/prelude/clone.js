// `structuredClone`. The engine's own serializer refuses errors and getters, and cannot be interrupted.

(function createStructuredClone() {
  const ERROR_TYPES = { EvalError, RangeError, ReferenceError, SyntaxError, TypeError, URIError };
  const WRAPPER_TYPES = [Boolean, Number, String, BigInt];
  const UNCLONEABLE_TYPES = [Symbol, Promise, WeakMap, WeakSet, WeakRef, Iterator];
  UNCLONEABLE_TYPES.push(URL, URLSearchParams, TextEncoder, TextDecoder);

  function createCloneError(value) {
    return new DOMException(`${Object.prototype.toString.call(value)} cannot be cloned`, "DataCloneError");
  }

  function defineProperty(target, key, value, enumerable) {
    Object.defineProperty(target, key, { value, enumerable, writable: true, configurable: true });
  }

  function copyBuffer(buffer) {
    if (buffer.detached) throw createCloneError(buffer);
    const maxByteLength = buffer.resizable ? buffer.maxByteLength : undefined;
    const copy = new ArrayBuffer(buffer.byteLength, { maxByteLength });
    new Uint8Array(copy).set(new Uint8Array(buffer));
    return copy;
  }

  /** Returns the copy of an object that is neither an array nor ordinary, without its entries or cause. */
  function copyBuiltin(value, copies) {
    if (value instanceof Date) return new Date(value);
    if (value instanceof Map) return new Map();
    if (value instanceof Set) return new Set();
    if (value instanceof RegExp) return new RegExp(value.source, value.flags);
    if (value instanceof ArrayBuffer) return copyBuffer(value);
    if (ArrayBuffer.isView(value)) {
      const buffer = cloneValue(value.buffer, copies);
      return new globalThis[value[Symbol.toStringTag]](
        buffer,
        value.byteOffset,
        value.length ?? value.byteLength,
      );
    }
    if (value instanceof DOMException) return new DOMException(value.message, value.name);
    if (Error.isError(value)) {
      const type = Object.hasOwn(ERROR_TYPES, value.name) ? ERROR_TYPES[value.name] : Error;
      const copy = new type(Object.getOwnPropertyDescriptor(value, "message")?.value);
      defineProperty(copy, "stack", value.stack, false);
      return copy;
    }
    if (UNCLONEABLE_TYPES.some((type) => value instanceof type)) throw createCloneError(value);
    const wrapperType = WRAPPER_TYPES.find((type) => value instanceof type);
    return wrapperType && Object(wrapperType.prototype.valueOf.call(value));
  }

  /** `copies` maps each visited object to its copy, which keeps cycles and shared references. */
  function cloneValue(value, copies) {
    if (typeof value === "function" || typeof value === "symbol") throw createCloneError(value);
    if (typeof value !== "object" || value === null) return value;
    if (copies.has(value)) return copies.get(value);

    const isArray = Array.isArray(value);
    const isPlain = isArray || Object.getPrototypeOf(value) === Object.prototype;
    const builtinCopy = isPlain ? undefined : copyBuiltin(value, copies);
    const copy = builtinCopy ?? (isArray ? [] : {});
    copies.set(value, copy);
    if (builtinCopy === undefined) {
      const length = isArray ? value.length : 0;
      for (const key of Object.keys(value)) {
        if (!Object.hasOwn(value, key)) continue;
        const item = cloneValue(value[key], copies);
        // An assignment would call an inherited setter, such as that of `__proto__`.
        if (key in copy) defineProperty(copy, key, item, true);
        else copy[key] = item;
      }
      if (isArray) copy.length = length;
    } else if (copy instanceof Map) {
      for (const [key, item] of [...value]) copy.set(cloneValue(key, copies), cloneValue(item, copies));
    } else if (copy instanceof Set) {
      for (const item of [...value]) copy.add(cloneValue(item, copies));
    } else if (copy instanceof Error && Object.hasOwn(value, "cause")) {
      defineProperty(copy, "cause", cloneValue(value.cause, copies), false);
    }
    return copy;
  }

  function structuredClone(value, options = undefined) {
    const buffers = [...(options?.transfer ?? [])];
    const isTransferable = (buffer) => buffer instanceof ArrayBuffer && !buffer.detached;
    if (!buffers.every(isTransferable) || new Set(buffers).size < buffers.length) {
      throw new DOMException(
        "transfer must hold distinct ArrayBuffers that are not detached",
        "DataCloneError",
      );
    }
    const copy = cloneValue(value, new Map());
    for (const buffer of buffers) buffer.transfer(0);
    return copy;
  }

  return { structuredClone };
});
