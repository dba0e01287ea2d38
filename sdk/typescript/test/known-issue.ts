// Marks an assertion of the right behaviour that fails because of an open bug.

/** Throws unless `assert` fails an assertion. Any other error propagates. The bug's fix removes this wrapper. */
export function expectKnownIssue(assert: () => void): void {
  try {
    assert();
  } catch (error) {
    if (error instanceof Error && error.name === "AssertionError") return;
    throw error;
  }
  throw new Error("the assertion passes: remove expectKnownIssue, and the row of docs/known-issues.md");
}
