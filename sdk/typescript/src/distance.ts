// Which gateway is the nearest, and which the next.

/** Below this round trip all gateways count as equally near, so that the order in which they were given decides. */
const AS_NEAR_MS = 20;

/** How much longer than the quickest gateway the preferred one may take, and stay preferred. */
export const leewayMs = (quickestMs: number) => Math.max(AS_NEAR_MS - quickestMs, quickestMs / 4);

/** The first number from one on that stands for a gateway. Such numbers only rise. */
export const forwardTo = (from: number, gateway: number, count: number) =>
  from + ((gateway + count - (from % count)) % count);

/** Orders gateways by how long each took to answer. */
export function byDistance(tookMs: (number | undefined)[]): number[] {
  const distance = (gateway: number) => Math.floor((tookMs[gateway] ?? Number.MAX_SAFE_INTEGER) / AS_NEAR_MS);
  return [...tookMs.keys()].sort((a, b) => distance(a) - distance(b));
}
