// `crypto`, whose randomness comes from the call's seed.

(function createCrypto({ getRandomUuid, getRandomBytes }) {
  /** The limit that the Web Cryptography API sets. */
  const MAX_RANDOM_BYTES = 65536;

  function getRandomValues(array) {
    if (!ArrayBuffer.isView(array) || !/Int|Uint/.test(array[Symbol.toStringTag])) {
      throw new DOMException("array must be a typed array of integers", "TypeMismatchError");
    }
    const { buffer, byteOffset, byteLength } = array;
    if (byteLength > MAX_RANDOM_BYTES) {
      const message = `array has ${byteLength} bytes, but the limit is ${MAX_RANDOM_BYTES}`;
      throw new DOMException(message, "QuotaExceededError");
    }
    new Uint8Array(buffer, byteOffset, byteLength).set(getRandomBytes(byteLength));
    return array;
  }

  return { crypto: { randomUUID: getRandomUuid, getRandomValues } };
});
