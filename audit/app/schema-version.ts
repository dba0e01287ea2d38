// The part of the application that each deploy changes. The harness overwrites this file in its copy.
export const version: number = 1;
/** Adds a unique index that the stored rows break, so that the deploy must fail. */
export const hasInvalidIndex: boolean = false;
