"""The audit of the TypeScript client's persistence, in Node processes and Chromium tabs."""
