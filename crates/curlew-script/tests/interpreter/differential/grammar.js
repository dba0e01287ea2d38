// Each type's productions. `<type>` stands for an expression of that type, and `<name>` for an item of `LITERALS`.
//
// It leaves out what the language lets an engine choose: transcendental functions, `**` on numbers, fractions in
// other radixes, `parseInt` in radix 36, and inconsistent comparators. It uses nothing that Node 20 lacks.

const splitWords = (text) => text.trim().split(/\s+/);
const splitLines = (text) => text.trim().split(/\s*\n\s*/);

export const LITERALS = {
  number:
    splitWords(`0 -0 1 -1 2 7 -14 0.5 -7.25 0.1 2.5 1.005 255 256 65536 2147483647 -2147483648 4294967296
    9007199254740991 -9007199254740992 1e21 1e-7 5e-324 1.7976931348623157e308 123456.789 NaN Infinity -Infinity`),
  bigint: splitWords(`0n 1n -1n 7n -14n 255n 2147483647n -2147483648n 4294967296n 9007199254740993n
    9223372036854775807n -9223372036854775808n 18446744073709551616n -340282366920938463463374607431768211457n`),
  string: [
    ...[
      "",
      " ",
      "a",
      "ab",
      "aB,c",
      "12",
      " 0x1f ",
      "-7.5e1",
      "é",
      "e\u0301",
      "ßİΣ",
      "😀b",
      "\ud83d",
      "a\nb\0",
      "$&$1",
    ].map((text) => JSON.stringify(text)),
    // Concatenation gives a rope above 512 characters, and `join` gives a flat string.
    ...splitWords(`"a"+"b".repeat(600) ["a","b".repeat(600)].join("") "Σ"+"b".repeat(600)
      "0"+"9007199254740993".padStart(600,"0") ["0","12".padStart(600,"0")].join("")`),
  ],
  any: splitWords("null undefined true false [] {}"),
  array: splitWords(`[] [3,1,2] [10,9,,1] ["b","a",undefined,"B"] [0,-0,NaN] [[1,[2]],[3]]`),
  index: splitWords("0 1 2 3 5 -1 -2 17 undefined NaN 1.5"),
  count: splitWords("0 1 2 3 7 20 31 32 33 64"),
  radix: splitWords("2 8 10 16 36"),
  exactRadix: splitWords("undefined 2 8 10 16"),
  comparison: splitWords("== != === !== < <= > >="),
  arithmetic: splitWords("+ - * / % & | ^"),
  typedType: splitWords("Int8 Uint8 Uint8Clamped Int16 Uint16 Int32 Uint32 Float32 Float64"),
  field: splitWords("FullYear Month Date Hours Minutes Seconds Milliseconds"),
  flags: ["", "g", "i", "gi", "m", "s", "u", "giu", "y", "gd"],
  pattern: splitWords(String.raw`a b B . \d \w \s \b ^ $ [a-c] [^b] é Σ \p{L} 😀 , \1 (?:)`),
  quantifier: splitWords("* + ? *? +? {2} {1,3}"),
  date: splitWords(`new(Date)(0) new(Date)(951782400000) new(Date)(-1) new(Date)(8.64e15)`),
  zone: ["", "Z", "+05:30", "-05:00", ".5Z", ".123456-00:30"],
  day: splitWords("1970-01-01 2000-02-29 2023-12-31 1969-07-20 2100-03-01"),
  url: splitWords(`https://a.example/b/c?d=1&e=+2#f http://u:p@EXAMPLE.com:80/../x%2Fy/./z ws://[::1]:8080 //h/p ../q?r
    http://0x7f.1/ https://bücher.example/é?é=é#é mailto:a@b.example https://a.example:99999 http:// app://host/p ?x=%FF%2`),
  urlAttribute: splitWords("username password hostname pathname search hash"),
  encoding: splitWords("utf-8 utf-16le utf-16be"),
  byte: splitWords("0 65 0x80 0xbb 0xbf 0xc3 0xa9 0xd8 0xdc 0xe2 0xef 0xf0 0x9f 0xfe 0xff"),
};

export const PRODUCTIONS = {
  any: splitLines(`<number>
    <bigint>
    <string>
    <boolean>
    <array>
    <object>
    <any> + <any>
    <any> ?? <any>
    <any> && <any>
    typeof <any>
    <array>.at(<index>)
    JSON.parse(JSON.stringify(<any>))
    JSON.parse(<string>)
    structuredClone([<any>, <collection>, <date>, <regexp>, <typed>])`),
  boolean: splitLines(`<any> <comparison> <any>
    <string> <comparison> <string>
    <bigint> <comparison> <number>
    <string> <comparison> <bigint>
    Object.is(<any>, <any>)
    ((text) => ("x" + text) <comparison> ["x", text].join(""))(<string>)
    <string>.includes(<string>, <index>)
    <string>.endsWith(<string>, <index>)
    <array>.includes(<any>, <index>)
    <regexp>.test(<string>)
    <collection>.has(<any>)
    <string> in <object>`),
  number: splitLines(`<number> <arithmetic> <number>
    <number> << <number>
    <number> >> <number>
    <number> >>> <number>
    -<number>
    ~<any>
    Number(<any>)
    Number(<bigint>)
    parseInt(<string>, <exactRadix>)
    parseFloat(<string>)
    Math.round(<number>)
    Math.floor(<number>)
    Math.fround(<number>)
    Math.sqrt(<number>)
    Math.max(<number>, <number>)
    Math.imul(<number>, <number>)
    Math.clz32(<number>)
    ((value) => { value++; value += <number>; return --value; })(<number>)
    <string>.indexOf(<string>, <index>)
    <string>.lastIndexOf(<string>, <index>)
    <string>.charCodeAt(<index>)
    <string>.search(<regexp>)
    <array>.indexOf(<any>)
    <date>.get<field>()
    <date>.getDay()
    <date>.set<field>(<index>)
    new DataView(new Uint8Array([<byte>, <byte>, <byte>, <byte>, <byte>]).buffer).getFloat32(<index>, <boolean>)`),
  bigint: splitLines(`<bigint> <arithmetic> <bigint>
    <bigint> << <count>n
    <bigint> >> <count>n
    <bigint> ** 3n
    -<bigint>
    ~<bigint>
    ((value) => { value--; value *= <bigint>; return ++value; })(<bigint>)
    BigInt(<string>)
    BigInt(Math.trunc(<number>))
    BigInt.asIntN(<count>, <bigint>)
    BigInt.asUintN(<count>, <bigint>)
    new BigInt64Array([<bigint>, <bigint>]).sort()[0]`),
  string: splitLines(`<string> + <string>
    \`\${<any>}-\${<string>}\`
    String(<number>)
    <number>.toFixed(<count>)
    <number>.toPrecision(<count>)
    <number>.toExponential(<count>)
    (<number> | 0).toString(<radix>)
    <bigint>.toString(<radix>)
    <string>.slice(<index>, <index>)
    <string>.substring(<index>, <index>)
    <string>.padStart(<count>, <string>)
    <string>.trim()
    <string>.toUpperCase()
    <string>.toLowerCase()
    <string>.normalize("NFD")
    <string>.toWellFormed()
    <string>.replace(<regexp>, "[$&$1]")
    <string>.replace(<string>, <string>)
    <string>.slice(0, 9).replaceAll(<string>, <string>)
    encodeURIComponent(<string>)
    <array>.join(<string>)
    String(JSON.stringify(<any>, null, <index>))
    <date>.toISOString()
    <date>.toUTCString()
    new URL("<url>", "https://base.example/a/b").href
    new URL("<url>").<urlAttribute>
    Object.assign(new URL("<url>"), { port: <count> * 4 }).host
    Object.assign(new URL("https://a.example:81/b?c#d"), { <urlAttribute>: "é1/x y" }).href
    ((url) => { url.searchParams.append(<string>, <string>); url.searchParams.sort(); return url.href; })(new URL("<url>"))
    ((params) => { params.set("a", <string>); params.delete(<string>); return \`\${params}\`; })(new URLSearchParams(<object>))
    new TextDecoder("<encoding>").decode(new Uint8Array([<byte>, <byte>, <byte>, <byte>, <byte>, <byte>]))
    ((decoder) => [<byte>, <byte>, <byte>, <byte>].map((byte) => decoder.decode(Uint8Array.of(byte), { stream: true })).join("") + decoder.decode())(new TextDecoder())`),
  array: splitLines(`[<any>, <any>, <any>]
    [...<string>.slice(0, 9)]
    [...<collection>]
    [...<typed>]
    <array>.concat(<any>, <array>)
    <array>.slice(<index>, <index>)
    <array>.toSpliced(<index>, <index>, <any>)
    <array>.copyWithin(<index>, <index>)
    <array>.fill(<any>, <index>)
    <array>.flat(<index>)
    <array>.reverse()
    <array>.sort()
    <array>.toSorted((first, second) => String(first).length - String(second).length)
    Array.from({ length: <count> }, (_, index) => (index * 7919) % 31).sort((first, second) => (first % 3) - (second % 3))
    <string>.split(<regexp>, <count>)
    <string>.split(<string>, <count>)
    <regexp>.exec(<string>) ?? []
    <string>.slice(0, 20).match(<regexp>) ?? []
    Object.entries(<object>)
    [...new URL("<url>").searchParams]
    ((bytes) => [new TextEncoder().encodeInto(<string>, bytes).read, ...bytes])(new Uint8Array(<count>))
    (() => { const closures = []; for (let i = 0; i < 3; i++) { closures.push(() => i); if (<boolean>) continue; } return closures.map((get) => get()); })()`),
  object: splitLines(`{ [<string>]: <any>, [<number>]: <any>, a: <any> }
    { ...<array>, ...<object> }
    { ...<string>.slice(0, 3) }
    Object.fromEntries(<array>.map((item, index) => [item, index]))`),
  collection: splitLines(`new Set([<any>, <string>, <string>, <number>, <bigint>])
    new Map([[<string>, 1], [<number>, 2], [<bigint>, 3]]).set(<any>, 4)
    ((set) => { set.delete(<any>); return set.add(<any>); })(new Set(<array>))`),
  typed: splitLines(`new <typedType>Array([<number>, <number>, <number>, <number>])
    new <typedType>Array(<typed>)
    <typed>.sort()
    <typed>.subarray(<index>, <index>)
    <typed>.copyWithin(<index>, <index>)
    <typed>.map((item) => item * <number>)
    new TextEncoder().encode(<string>.slice(0, 9))`),
  date: splitLines(`new Date(<number>)
    new Date("<day>T23:59:58<zone>")
    new Date("<day> 01:02:03<zone>")
    new Date(Date.UTC(1999, <index>, <index>, <count>))`),
  regexp: ['new RegExp(String.raw`<pattern>`, "<flags>")'],
  // A quantifier applies only to one character, so that no pattern needs exponential time.
  pattern: splitWords(`<pattern><pattern> (<pattern>) (?:<pattern>|<pattern>) [ab]<quantifier> (.)<quantifier>
    (?=<pattern>) (?!<pattern>) (?<=<pattern>)`),
};
