/* Stands for luxon's `new Intl.NumberFormat(locString, opts)`: English digits without groups, and up to three decimals. */
((locale, { minimumIntegerDigits = 1, signDisplay = "auto", useGrouping, ...options }) => {
  const luxonOptions = ["padTo", "floor", "round", "signMode"];
  const problem =
    (!/^en(-US)?$/i.test(locale) && `the locale ${locale}`) ||
    (useGrouping !== false && "useGrouping") ||
    (!["auto", "always", "never"].includes(signDisplay) && `signDisplay: ${signDisplay}`) ||
    Object.keys(options).find((name) => options[name] !== undefined && !luxonOptions.includes(name));
  if (problem) {
    throw new TypeError(`Intl.NumberFormat does not support ${problem}, because there is no locale data`);
  }
  return {
    format(number) {
      /* ICU rounds the shortest decimal text half up, where `toFixed` rounds the binary value. */
      const [mantissa, exponent] = Math.abs(number).toExponential().split("e");
      const [significand, length] = [mantissa.replace(".", ""), Math.max(Number(exponent) + 5, 0)];
      const thousandths = (BigInt(significand.padEnd(length, "0").slice(0, length)) + 5n) / 10n;
      const digits = `${thousandths}`.padStart(minimumIntegerDigits + 3, "0");
      const isNegative = number < 0 || Object.is(number, -0);
      const sign = signDisplay === "never" ? "" : isNegative ? "-" : signDisplay === "always" ? "+" : "";
      return sign + digits.slice(0, -3) + `.${digits.slice(-3)}`.replace(/\.?0*$/, "");
    },
  };
})(locString, opts);
