// The part of the application that each deploy changes. The harness overwrites this file in its copy.
export const version: number = 1;
