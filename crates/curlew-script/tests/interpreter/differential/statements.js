// Random function bodies: those that an optimizer gets wrong, and closures in loops that end abruptly.

import { generateExpression, pickItem } from "./random.js";

const THROWING_CALLS = [
  'decodeURIComponent("100%")',
  'decodeURI("%")',
  'encodeURIComponent("\\ud800")',
  "String.fromCodePoint(-1)",
  "String(Object.create(null))",
  "Math.abs(1n as any)",
  "Date.parse(Symbol() as any)",
  'JSON.parse("\\ufeff1")',
  '/* @__PURE__ */ BigInt("x")',
];

const BODIES = [
  () => `return describeValue(${generateExpression()});`,
  () => `${generateExpression()}; return "no exception";`,
  () => `const unused = ${pickItem(THROWING_CALLS)}; return "no exception";`,
  () => `return [Number(" 12 "), (" 12 " as any) - 7, String(-(~1n)), Array.prototype.length];`,
  () =>
    `const queue = [7, 8, 9]; const first = queue.${pickItem(["shift", "pop"])}(); return \`\${queue} \${first}\`;`,
  () => "const object = { tag() { return typeof this; } }; const tag = object.tag; return tag``;",
  () => "const __proto__ = { x: 1 }; return Object.keys({ __proto__ });",
  () => `class Outer { Inner = class { constructor(readonly size = 0) {} }; }
    ${pickItem(["const outer = new Outer(); return new outer.Inner(3);", "return new new Outer().Inner(3);"])}`,
];

function generateBlock(depth) {
  const name = `x${depth}`;
  const ending = pickItem([
    "",
    "throw step;",
    "if (step % 2) throw step;",
    "continue;",
    "break;",
    "return step;",
  ]);
  const inner = depth === 0 ? "" : generateStatement(depth - 1);
  return `{ let ${name} = ++step; closures.push(() => ${name}++); ${inner} ${ending} }`;
}

function generateStatement(depth) {
  const [first, second] = [generateBlock(depth), generateBlock(depth)];
  return pickItem([
    `try ${first} catch { step++; }`,
    `try ${first} catch (error) { closures.push(() => error); ${second} }`,
    `try ${first} finally ${second}`,
    `try ${first} catch (error) { closures.push(() => error); throw 0; } finally { continue; }`,
    `for (const item of [step, 1]) { closures.push(() => item); ${first} }`,
    `for (let index = 0; index < 2; index++) { closures.push(() => index); ${first} }`,
    `switch (step % 2) { case 0: ${first} default: ${second} }`,
  ]);
}

function generateLoop() {
  return `const closures: (() => unknown)[] = [];
    let step = 0;
    (() => { for (let count = 0; count < 3; count++) try { ${generateStatement(2)} } catch {} })();
    return closures.map((closure) => closure());`;
}

export function generateBody() {
  return pickItem([generateLoop, BODIES[0], BODIES[1], pickItem(BODIES)])();
}
