// Base64, because neither `btoa` nor `Buffer` exists on every host.

const DIGITS = "ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789+/";

export function encodeBase64(bytes: Uint8Array): string {
  let text = "";
  for (let offset = 0; offset < bytes.length; offset += 3) {
    const bits = ((bytes[offset] ?? 0) << 16) | ((bytes[offset + 1] ?? 0) << 8) | (bytes[offset + 2] ?? 0);
    for (let index = 0; index < 4; index++) {
      text += index <= bytes.length - offset ? DIGITS.charAt((bits >> (18 - 6 * index)) & 63) : "=";
    }
  }
  return text;
}

/** Reads the standard or the URL-safe alphabet, with or without padding. `text` must be valid. */
export function decodeBase64(text: string): Uint8Array {
  const digits = text.replace(/-/g, "+").replace(/_/g, "/").replace(/=/g, "");
  const getDigit = (index: number) => DIGITS.indexOf(digits.charAt(index));
  return new Uint8Array((digits.length * 6) >> 3).map((_, byteIndex) => {
    const index = Math.floor((byteIndex * 8) / 6);
    return ((getDigit(index) << 6) | getDigit(index + 1)) >> (4 - ((byteIndex * 8) % 6));
  });
}
