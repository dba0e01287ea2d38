export function consumeCpu(iterationCount: number): number {
  let sum = 0;
  for (let index = 0; index < iterationCount; index++) sum = (sum + index) % 1009;
  return sum;
}
