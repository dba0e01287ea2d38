// `TextEncoder` and `TextDecoder`. The native functions convert.

(function createEncodingClasses({ encodeText, decodeText, findEncoding }) {
  const NO_BYTES = new Uint8Array();

  function viewBytes(source) {
    if (ArrayBuffer.isView(source))
      return new Uint8Array(source.buffer, source.byteOffset, source.byteLength);
    if (source instanceof ArrayBuffer) return new Uint8Array(source);
    throw new TypeError("the input of TextDecoder must be an ArrayBuffer or a view of one");
  }

  function concatenateBytes(first, second) {
    if (first.length === 0) return second;
    const bytes = new Uint8Array(first.length + second.length);
    bytes.set(first);
    bytes.set(second, first.length);
    return bytes;
  }

  class TextEncoder {
    get encoding() {
      return "utf-8";
    }
    encode(text = "") {
      return encodeText(`${text}`.toWellFormed());
    }
    encodeInto(text, destination) {
      if (!(destination instanceof Uint8Array)) throw new TypeError("destination must be a Uint8Array");
      // A code unit needs at least one byte, so no more than these can fit.
      const prefix = `${text}`.slice(0, destination.length).toWellFormed();
      const bytes = encodeText(prefix);
      let written = Math.min(bytes.length, destination.length);
      while ((bytes[written] & 0xc0) === 0x80) written--;
      destination.set(bytes.subarray(0, written));
      return {
        read:
          prefix.length -
          new TextDecoder("utf-8", { ignoreBOM: true }).decode(bytes.subarray(written)).length,
        written,
      };
    }
    get [Symbol.toStringTag]() {
      return "TextEncoder";
    }
  }

  class TextDecoder {
    #encoding;
    #fatal;
    #ignoreBOM;
    /** The incomplete character with which the stream's last chunk ended. */
    #pendingBytes = NO_BYTES;
    /** Whether the stream has produced text, after which U+FEFF is no byte order mark. */
    #hasText = false;

    constructor(label = "utf-8", options = undefined) {
      this.#encoding = findEncoding(`${label}`.toWellFormed());
      if (this.#encoding === null) throw new RangeError(`the encoding ${label} is not supported`);
      this.#fatal = Boolean(options?.fatal);
      this.#ignoreBOM = Boolean(options?.ignoreBOM);
    }

    get encoding() {
      return this.#encoding;
    }
    get fatal() {
      return this.#fatal;
    }
    get ignoreBOM() {
      return this.#ignoreBOM;
    }
    decode(source = NO_BYTES, options = undefined) {
      const isLast = !options?.stream;
      const hadText = this.#hasText;
      let bytes = concatenateBytes(this.#pendingBytes, viewBytes(source));
      let text = "";
      this.#pendingBytes = NO_BYTES;
      this.#hasText = false;
      while (bytes.length > 0) {
        const chunk = decodeText(this.#encoding, bytes, isLast);
        if (chunk.hasErrors && this.#fatal) throw new TypeError(`the data is not valid ${this.#encoding}`);
        if (chunk.readBytes === 0) break;
        text += chunk.text;
        bytes = bytes.subarray(chunk.readBytes);
      }
      if (!isLast) {
        this.#pendingBytes = bytes.slice();
        this.#hasText = hadText || text !== "";
      }
      const hasMark = !hadText && text[0] === "\uFEFF" && this.#encoding.startsWith("utf-");
      return hasMark && !this.#ignoreBOM ? text.slice(1) : text;
    }
    get [Symbol.toStringTag]() {
      return "TextDecoder";
    }
  }

  return { TextEncoder, TextDecoder };
});
