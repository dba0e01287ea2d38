// The globals that the interpreter adds to ECMAScript.

declare const console: Record<"debug" | "log" | "info" | "warn" | "error", (...values: unknown[]) => void>;

declare const crypto: { randomUUID(): string };
