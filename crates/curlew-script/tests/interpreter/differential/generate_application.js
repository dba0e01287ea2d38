// `node generate_application.js SEED COUNT DIRECTORY` writes an application of COUNT random programs. It prints a JSON array
// with each query's name, its code, and the result that Node computes from the output of `tsc`.

import { cpSync, mkdirSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import typescript from "../../../../../sdk/server/node_modules/typescript/lib/typescript.js";
import { generateProgram } from "./modules.js";

const RUN_CASE = `export function runCase(run) {
  try { return JSON.stringify([run()]); } catch (error) { return "throws " + error.name; }
}`;

const [count, directory] = process.argv.slice(3);
const [sourceDirectory, outputDirectory] = ["source", "output"].map((name) => join(directory, name));
const programs = Array.from({ length: Number(count) }, generateProgram);
const applicationLines = ['import { query } from "@curlew/server"; import { runCase } from "./run.js";'];
mkdirSync(sourceDirectory);
for (const [index, { files, bodies }] of programs.entries()) {
  mkdirSync(join(sourceDirectory, `${index}`));
  for (const [name, text] of Object.entries(files))
    writeFileSync(join(sourceDirectory, `${index}`, name), text);
  applicationLines.push(`import * as program${index} from "./${index}/main.js";`);
  for (const caseIndex of bodies.keys()) {
    const handler = `() => runCase(program${index}.case${caseIndex})`;
    applicationLines.push(`export const program${index}Case${caseIndex} = query({ handler: ${handler} });`);
  }
}
writeFileSync(join(sourceDirectory, "app.ts"), applicationLines.join("\n"));
writeFileSync(join(sourceDirectory, "run.js"), RUN_CASE);
writeFileSync(join(sourceDirectory, "package.json"), '{ "type": "module" }');
cpSync(new URL("evaluate.js", import.meta.url), join(sourceDirectory, "evaluate.js"));
cpSync(sourceDirectory, outputDirectory, { recursive: true });

// It writes each JavaScript file next to its source. The programs have errors of types, but none of syntax.
const compiler = typescript.createProgram(
  programs.map((_, index) => join(outputDirectory, `${index}`, "main.ts")),
  {
    target: typescript.ScriptTarget.ES2023,
    module: typescript.ModuleKind.ESNext,
    noLib: true,
    noCheck: true,
    types: [],
  },
);
const [diagnostic] = compiler.getSyntacticDiagnostics();
if (diagnostic)
  throw new Error(`${diagnostic.file.fileName} at ${diagnostic.start}: ${diagnostic.messageText}`);
compiler.emit();

const { runCase } = await import(join(outputDirectory, "run.js"));
const cases = [];
for (const [index, { bodies }] of programs.entries()) {
  const exports = await import(join(outputDirectory, `${index}`, "main.js"));
  for (const [caseIndex, body] of bodies.entries()) {
    cases.push([`program${index}Case${caseIndex}`, body, runCase(exports[`case${caseIndex}`])]);
  }
}
console.log(JSON.stringify(cases));
