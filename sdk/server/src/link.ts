// Collects an application's exports into the object that the interpreter reads.

import { type Declaration, isDeclaration } from "./declarations.js";
import { AppError } from "./errors.js";
import { describeApplication } from "./manifest.js";
import { mapRows, type PublishedRow } from "./publish.js";

/** The version of the object that `linkApplication` returns. Bundles are stored, so they outlive a release. */
const BUNDLE_FORMAT_VERSION = 1;

/**
 * Reading the time or `crypto` at the top level or in `publish` fails even if the code catches the error. A package that
 * catches it would go on with a wrong conclusion, such as that a time zone does not exist.
 */
const takeFailure = curlewRegisterApplication.takeFailure ?? (() => undefined);

/** Returns the declarations among `exports` with their names. Other exports are ignored. */
export function linkApplication(exports: object): object {
  const names = new Map<Declaration, string>();
  for (const [name, value] of Object.entries(exports)) {
    if (!isDeclaration(value)) continue;
    if (names.has(value))
      throw new TypeError(`one ${value.kind} is exported as ${names.get(value)} and ${name}`);
    names.set(value, name);
  }
  const declarations = Object.fromEntries(Array.from(names, ([declaration, name]) => [name, declaration]));
  const callbacks = Array.from(names).flatMap(([declaration, name]) =>
    Object.entries("callbacks" in declaration ? declaration.callbacks : {}).map(([suffix, handler]) => [
      `${name}.${suffix}`,
      { handler },
    ]),
  );
  const publisher = {
    handler: (_: unknown, rows: PublishedRow[]) => mapRows(declarations, names, rows, takeFailure),
  };
  return {
    formatVersion: BUNDLE_FORMAT_VERSION,
    declarations: { ...declarations, ...Object.fromEntries(callbacks), "(publish)": publisher },
    AppError,
    // A rollback describes a stored bundle again, and must accept one without this flag as its first deploy did.
    refusesUnhandledRejections: true,
    describe() {
      const failure = takeFailure();
      if (failure) throw failure;
      return describeApplication(names);
    },
  };
}
