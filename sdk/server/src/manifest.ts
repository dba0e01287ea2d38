// Converts declarations to the JSON form of the Rust type `curlew_types::Manifest`.

import type { Access, Declaration, Procedure, Room, Table, Task } from "./declarations.js";
import type { Fields, Shape, Type } from "./types.js";

function describeShape(shape: Shape): unknown {
  switch (shape.kind) {
    case "enum":
      return { enum: shape.values };
    case "nullable":
    case "array":
      return { [shape.kind]: describeType(shape.item) };
    case "object":
      return { object: describeFields(shape.fields) };
    default:
      return shape.kind;
  }
}

function describeType({ shape, defaultValue }: Type): unknown {
  const type = describeShape(shape);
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

function describeTable(name: string, { fields, primaryKey, indexes, renamedFrom }: Table): object {
  return {
    name,
    fields: describeFields(fields),
    primaryKey: typeof primaryKey === "string" ? { field: primaryKey } : { tuple: primaryKey },
    indexes: Object.entries(indexes).map(([name, index]) => ({ name, ...index })),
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

function describeTask(name: string, { args, retry, renamedFrom }: Task): object {
  return { name, args: { object: describeFields(args) }, retry, renamedFrom };
}

/** Returns the manifest of the declarations in `names`. */
export function describeApplication(names: ReadonlyMap<Declaration, string>): object {
  const manifest: Record<"tables" | "rooms" | "procedures" | "tasks", object[]> = {
    tables: [],
    rooms: [],
    procedures: [],
    tasks: [],
  };
  for (const [declaration, name] of names) {
    if (declaration.kind === "table") manifest.tables.push(describeTable(name, declaration));
    else if (declaration.kind === "room") manifest.rooms.push(describeRoom(name, declaration));
    else if (declaration.kind === "task") manifest.tasks.push(describeTask(name, declaration));
    else manifest.procedures.push(describeProcedure(name, declaration));
  }
  return manifest;
}
