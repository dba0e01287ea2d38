// Random enums, namespaces and classes. Their names are few, so that they shadow and merge with each other.

import { pickItem } from "./random.js";

export const VARIABLE_NAMES = ["a", "b", "c"];
const OBJECT_NAMES = ["State", "Fees", "Job"];
const MEMBER_NAMES = ["Open", "Done", "a", "name", '"in-use"'];

export const generateNumber = () => pickItem([0, 1, 2, 7, -3, 0.5, 40, 500]);
const generateSum = () => `${pickItem(VARIABLE_NAMES)} + ${generateNumber()}`;
const pickSubset = (items) => items.filter(() => pickItem([true, false]));

/** `usedNames` has the members of the enum's earlier declarations. */
function generateEnumBody(usedNames) {
  let canCount = usedNames.size === 0;
  const members = pickSubset(MEMBER_NAMES.filter((name) => !usedNames.has(name))).map((name) => {
    const earlierNames = [...usedNames].filter((earlier) => !earlier.startsWith('"'));
    // A member's initializer must not refer to a later member.
    const others = [
      '"text"',
      "LABEL",
      `\`\${LABEL}!\``,
      "Base.Text",
      "Base.Flag << 2",
      "b + 1",
      '"four".length',
    ];
    const initializer = pickItem([
      generateNumber(),
      canCount ? null : 9,
      pickItem([...others, ...earlierNames]),
    ]);
    canCount = typeof initializer !== "string";
    usedNames.add(name);
    return initializer === null ? name : `${name} = ${initializer}`;
  });
  return `{ ${members.join(pickItem([", ", ",\n"]))}${members.length > 0 ? pickItem(["", ","]) : ""} }`;
}

function generateVariable(name) {
  return pickItem([
    `export const ${name} = ${generateNumber()};`,
    `export let ${name}: number = (${generateNumber()})\n`,
    `export var ${name}: number; ${name} = ${generateSum()};`,
    `export let { ${name} = 4, length: ${name}Length } = [] as any, ${name}Unset;`,
    `export let [${name}] = [0]; ({ ${name} } = { ${name}: ${generateNumber()} }); ${name}++;`,
  ]);
}

function generateNamespaceBody(object, path, depth, observations) {
  const [localName, reader] = [pickItem([...VARIABLE_NAMES, "d", "d"]), `read${observations.length}`];
  const names = pickSubset(
    VARIABLE_NAMES.filter((name) => name !== localName && !object.usedNames.has(name)),
  );
  const parameter = pickItem([...VARIABLE_NAMES, ...OBJECT_NAMES]);
  observations.push(`${path}.${reader}(11)`, `Object.keys(${path})`);
  for (const name of names) object.usedNames.add(name);
  return [
    `{ const ${localName} = ${generateNumber()}`,
    `export ${pickItem([`type ${reader}Type = typeof a`, `interface ${reader}Type { a: 1 }`, `namespace ${reader}Type {}`])}`,
    ...names.map(generateVariable),
    ...(depth > 0 ? generateDeclarations(object.children, `${path}.`, depth - 1, observations) : []),
    pickItem([
      `export function ${reader}(${parameter}: number): unknown;\nexport function ${reader}(${parameter}: any) { return { a, b, c }; }`,
      `export const ${reader} = (${parameter}: number) => [a, b, c, typeof State, typeof Fees];`,
    ]),
    "}",
  ].join("\n");
}

/**
 * Returns exported declarations, and adds expressions that read them to `observations`.
 * `objects` has what earlier blocks of the same namespace have declared, by name.
 */
export function generateDeclarations(objects, prefix, depth, observations) {
  return Array.from({ length: pickItem([1, 2, 4]) }, () => {
    const name = pickItem(OBJECT_NAMES);
    const [path, isNew] = [prefix + name, !objects.has(name)];
    if (isNew) {
      const kind = pickItem(["enum", "enum", "class", "function", "namespace"]);
      objects.set(name, { kind, usedNames: new Set(), memberNames: new Set(), children: new Map() });
    }
    const object = objects.get(name);
    if (object.kind === "enum" && (isNew || pickItem([true, false]))) {
      // A namespace that merges with the enum must not export one of its members.
      object.usedNames.add("a");
      const body = generateEnumBody(object.memberNames);
      observations.push(`[${path}.Open, ${path}.Done, ${path}["in-use"]]`, `Object.entries(${path})`);
      observations.push(`((${name}: any) => ${name}.Open)({ Open: "parameter" })`);
      return `export enum ${name} ${body}`;
    }
    if (isNew && object.kind !== "namespace") {
      observations.push(`${path}.name`);
      return object.kind === "class"
        ? `export ${pickItem(["", "abstract"])} class ${name} { static Open = a; }`
        : `export function ${name}() {}`;
    }
    if (pickItem([false, false, true])) {
      if (!object.children.has("Inner"))
        object.children.set("Inner", { usedNames: new Set(), children: new Map() });
      const inner = object.children.get("Inner");
      return `export namespace ${name}.Inner ${generateNamespaceBody(inner, `${path}.Inner`, 0, observations)}`;
    }
    return `export namespace ${name} ${generateNamespaceBody(object, path, depth, observations)}`;
  });
}

/** Returns an expression that declares and reads an enum inside a function. */
export function generateLocalEnum() {
  const name = pickItem(OBJECT_NAMES);
  return `(() => { enum ${name} ${generateEnumBody(new Set())} return Object.entries(${name}); })()`;
}
