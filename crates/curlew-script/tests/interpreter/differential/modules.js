// The files of a random program of TypeScript, JavaScript, CommonJS and JSON modules.

import { generateDeclarations, generateLocalEnum, generateNumber, VARIABLE_NAMES } from "./declarations.js";
import { pickItem } from "./random.js";
import { generateBody } from "./statements.js";

const generateFlag = () => pickItem(["[].length > 0", "[].length === 0"]);

/** `observations` get expressions that read the module as `name`. */
function generateModel(name, observations) {
  const ownObservations = [];
  const declarations = generateDeclarations(new Map(), "", 2, ownObservations);
  ownObservations.push(
    generateLocalEnum(),
    "new NotFound().code",
    "[earlyName, earlyClass]",
    "[helper.name, arrow.name]",
  );
  const exportedReads = ownObservations.map((text, index) => `export const observe${index} = () => ${text};`);
  observations.push(...ownObservations.map((_, index) => `${name}.observe${index}()`));
  // The other module's reads go through the import.
  const isPath = (text) => /^(State|Fees|Job)\./.test(text);
  observations.push(...ownObservations.filter(isPath).map((text) => `${name}.${text}`));
  return [
    `import { events } from "./events.cjs"; import { Base } from "./base.js"; events.push("${name}");`,
    `const LABEL = "label"; ${VARIABLE_NAMES.map((variable) => `let ${variable} = ${generateNumber()};`).join(" ")}`,
    "const earlyClass = (() => { try { return typeof NotFound; } catch (error) { return error.name; } })();",
    "const earlyName = helper.name; function helper() {} const arrow = () => {};",
    "class Failure { code: string; constructor() { this.code = new.target.name; } } class NotFound extends Failure {}",
    ...declarations,
    ...exportedReads,
  ].join("\n");
}

function generateLibrary() {
  const statements = [
    `if (${generateFlag()}) exports.value = true;`,
    "exports.enable = function () { exports.value = 5; };",
    "exports.value = 1; Object.assign(exports, { value: 2 });",
    'exports.value = require("./data.json").count;',
  ];
  return `"use strict"; require("./events.cjs").events.push("library");
    ${pickItem(statements)}
    exports.loads = [1, 2].map(() => { try { return require("./broken.cjs"); } catch (error) { return error; } });
    exports.count = 0;
    exports.add = function (amount) { this.count += amount; this.last = amount; };`;
}

/** Returns the program's files by name. Its `main.ts` exports the functions `case0`, `case1` and so on. */
export function generateProgram() {
  const observations = [
    "events",
    "[library.value, library.count, library.last, library.loads]",
    "maybe",
    "Object.entries(data)",
  ];
  observations.push("[data.count, Object.keys(data.nested), data.default]");
  const [first, second] = ["first", "second"].map((name) => generateModel(name, observations));
  const bodies = [
    ...observations.map((text) => `return ${text};`),
    ...Array.from({ length: 12 }, generateBody),
  ];
  const imports = [
    'import * as first from "./first.js";',
    'import * as second from "./second.js";',
    'import library from "./library.cjs";',
    'import { maybe } from "./variables.mjs";',
  ];
  const main = [
    'import { describeValue } from "../evaluate.js"; import { events } from "./events.cjs";',
    'import data from "./data.json" with { type: "json" };',
    ...[4, 3, 2, 1].map((count) => imports.splice(pickItem([...Array(count).keys()]), 1)),
    `library.add(${generateNumber()}); ${pickItem(["", "data.count++;", "delete data.count;", "[data.count] = [8];"])}`,
    ...bodies.map((body, index) => `export function case${index}() { ${body} }`),
  ];
  const key = pickItem(["__proto__", "default", "1", "class", ""]);
  const files = {
    "main.ts": main.join("\n"),
    "first.ts": first,
    "second.ts": second,
    "base.ts": 'export enum Base { Text = "base", Flag = 1 }',
    "events.cjs": "exports.events = [];",
    "broken.cjs": "exports.partial = true; throw 7;",
    "library.cjs": generateLibrary(),
    "variables.mjs": `import { events } from "./events.cjs"; events.push("variables");
      export var maybe; if (${generateFlag()}) { var maybe = 1; }`,
    "data.json": `{ "nested": { "z": 1, "${key}": {}, "a": 1e21 }, "${key}": [-0.5], "count": 3 }`,
  };
  return { files, bodies };
}
