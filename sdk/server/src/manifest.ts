// Converts declarations to the JSON form of the Rust type `curlew_types::Manifest`.

import type { Access, Declaration, Procedure, Room, Table, Task } from "./declarations.js";
import { isDeclaration } from "./declarations.js";
import type { Action } from "./integrations.js";
import type { Fields, Shape, Type } from "./types.js";

type Names = ReadonlyMap<Declaration, string>;
type ReferenceShape = Extract<Shape, { kind: "ref" }>;

function getTarget(reference: ReferenceShape): Table {
  const table = reference.getTable();
  if (isDeclaration(table) && table.kind === "table") return table;
  throw new TypeError("the argument of t.ref must be a table, or for a later table a function: () => table");
}

/** Returns the type of the target's primary key, which may itself be a reference. */
function getKeyShape(reference: ReferenceShape, visited: readonly Shape[] = []): Shape {
  const { fields, primaryKey } = getTarget(reference);
  const shape = typeof primaryKey === "string" ? fields[primaryKey]?.shape : undefined;
  if (!shape) throw new TypeError("t.ref requires a table whose primaryKey is one field");
  if (visited.includes(shape)) throw new TypeError("a primary key cannot take its type from itself by t.ref");
  if (shape.kind === "ref") return getKeyShape(shape, [...visited, shape]);
  return shape.kind === "serial" ? { kind: "int" } : shape;
}

function containsReference({ shape }: Type): boolean {
  if (shape.kind === "object") return Object.values(shape.fields).some(containsReference);
  return "item" in shape ? containsReference(shape.item) : shape.kind === "ref";
}

function describeReferences(tableName: string, fields: Fields, names: Names): object[] {
  const referringFields = Object.entries(fields).filter(([, type]) => containsReference(type));
  return referringFields.map(([field, { shape }]) => {
    while (shape.kind === "nullable") shape = shape.item.shape;
    if (shape.kind !== "ref") {
      throw new TypeError(`${tableName}.${field}: t.ref cannot be checked inside an array or an object`);
    }
    const table = names.get(getTarget(shape));
    if (table === undefined)
      throw new TypeError(`${tableName}.${field} refers to a table that is not exported`);
    return { field, table, onDelete: shape.onDelete };
  });
}

function describeShape(shape: Shape): unknown {
  switch (shape.kind) {
    case "enum":
      return { enum: shape.values };
    case "nullable":
    case "array":
      return { [shape.kind]: describeType(shape.item) };
    case "object":
      return { object: describeFields(shape.fields) };
    case "ref":
      return describeShape(getKeyShape(shape));
    default:
      return shape.kind;
  }
}

/** The kinds of type that would accept the string which the manifest's JSON has for a bigint or for bytes. */
const KINDS_WITH_STRINGS = ["string", "enum", "json", "bigint", "bytes"];

/** Throws if `value` has a bigint or bytes where `shape` has another type. The node checks everything else. */
function checkDefault(shape: Shape | undefined, value: unknown, visited = new Set<unknown>()): void {
  if (shape?.kind === "nullable") checkDefault(shape.item.shape, value, visited);
  else if (shape?.kind === "ref") checkDefault(getKeyShape(shape), value, visited);
  else if (typeof value === "bigint" || value instanceof Uint8Array) {
    const kind = typeof value === "bigint" ? "bigint" : "bytes";
    if (shape && shape.kind !== kind && KINDS_WITH_STRINGS.includes(shape.kind))
      throw new TypeError(`a default has a value of type ${kind}, expected ${shape.kind}`);
  } else if (typeof value === "object" && value !== null && shape && !visited.has(value)) {
    if (shape.kind === "json") visited.add(value);
    for (const [name, item] of Object.entries(value)) {
      if (shape.kind === "json") checkDefault(shape, item, visited);
      else if (shape.kind === "array") checkDefault(shape.item.shape, item);
      else if (shape.kind === "object") checkDefault(shape.fields[name]?.shape, item);
    }
  }
}

function describeType({ shape, defaultValue }: Type): unknown {
  const type = describeShape(shape);
  checkDefault(shape, defaultValue);
  return defaultValue === undefined ? type : { default: { type, value: defaultValue } };
}

function describeFields(fields: Fields): object[] {
  return Object.entries(fields).map(([name, type]) => ({
    name,
    type: describeType(type),
    renamedFrom: type.previousName,
  }));
}

function describeAccess(access: Access<never> | undefined): unknown {
  if (typeof access === "function") return "function";
  return typeof access === "object" ? { roles: access } : (access ?? "admin");
}

function describeTable(
  name: string,
  { fields, primaryKey, indexes, publish, renamedFrom }: Table,
  names: Names,
): object {
  return {
    name,
    fields: describeFields(fields),
    primaryKey: typeof primaryKey === "string" ? { field: primaryKey } : { tuple: primaryKey },
    indexes: Object.entries(indexes).map(([name, index]) => ({
      name,
      fields: index.fields,
      unique: index.unique,
    })),
    references: describeReferences(name, fields, names),
    isPublished: publish !== undefined,
    renamedFrom,
  };
}

function describeRoom(name: string, { name: addressName = name, key, events, access }: Room): object {
  const keyWithoutType = key === null ? "none" : "untyped";
  return {
    name,
    addressName,
    key: key ? { typed: describeType(key) } : keyWithoutType,
    events: describeFields(events),
    access: describeAccess(access),
  };
}

function describeProcedure(name: string, { kind, args, returns, access }: Procedure): object {
  return {
    name,
    kind,
    args: { object: describeFields(args) },
    returns: returns && describeType(returns),
    access: describeAccess(access),
  };
}

function describeTask(
  name: string,
  { args, retry, cron: expression, timeZone = "UTC", renamedFrom }: Task,
): object {
  const cron = expression === undefined ? undefined : { expression, timeZone };
  return {
    name,
    args: { object: describeFields(args) },
    retry: retry && { maxAttempts: retry.maxAttempts, backoffMs: retry.backoffMs },
    cron,
    renamedFrom,
  };
}

/** Returns the form of `Integration`, if `declaration` has one. */
function describeIntegration(declaration: Declaration | Action): object | undefined {
  if (declaration.kind === "endpoint") {
    return { endpoint: { method: declaration.method, path: declaration.path } };
  }
  if (declaration.kind === "presence") {
    return { presence: { roles: declaration.roles, graceMs: declaration.graceMs } };
  }
  if ("callbacks" in declaration) {
    const { timeoutMs, concurrency, concurrencyPerOrigin } = declaration;
    return { action: { timeoutMs, concurrency, concurrencyPerOrigin } };
  }
  const limit = declaration.kind === "mutation" ? declaration.rateLimit : undefined;
  return limit && { rateLimit: { count: limit.count, windowMs: limit.windowMs } };
}

/** Returns the manifest of the declarations in `names`. */
export function describeApplication(names: Names): object {
  const manifest: Record<"tables" | "rooms" | "procedures" | "tasks" | "integrations", object[]> = {
    tables: [],
    rooms: [],
    procedures: [],
    tasks: [],
    integrations: [],
  };
  for (const [declaration, name] of names) {
    if (declaration.kind === "table") manifest.tables.push(describeTable(name, declaration, names));
    else if (declaration.kind === "room") manifest.rooms.push(describeRoom(name, declaration));
    else if (declaration.kind === "task") manifest.tasks.push(describeTask(name, declaration));
    else if (!("callbacks" in declaration)) manifest.procedures.push(describeProcedure(name, declaration));
    const integration = describeIntegration(declaration);
    if (integration) manifest.integrations.push([name, integration]);
  }
  return manifest;
}
