// `node generate.js SEED COUNT` prints a JSON array of random expressions, each with the value that Node computes.

import { evaluateExpression } from "./evaluate.js";
import { generateExpression } from "./random.js";

const expressions = Array.from({ length: Number(process.argv[3]) }, generateExpression);
console.log(JSON.stringify(expressions.map((expression) => [expression, evaluateExpression(expression)])));
