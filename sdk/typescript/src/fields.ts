// Refusing what a caller or a file says, and the client would not heed.

import { InvalidError } from "./codec.js";

/**
 * Throws if an object has a field that is not named. Types do not see an object that was spread, or parsed from JSON,
 * and a `currency` or a `valid_until` that is dropped would change what is paid.
 */
export function onlyFields(
  given: object,
  what: string,
  names: readonly string[],
  Refusal: new (message: string) => Error = InvalidError,
): void {
  for (const name in given) {
    if (!names.includes(name) && (given as Record<string, unknown>)[name] !== undefined)
      throw new Refusal(`${JSON.stringify(name)} is no field of ${what}; those are ${names.join(", ")}`);
  }
}

/** `JSON.parse`, which also refuses a name that an object has twice, since readers differ on which of the two counts. */
export function parseJson(text: string): unknown {
  const value: unknown = JSON.parse(text);
  const open: Set<string>[] = [];
  for (const [token, name, colon] of text.matchAll(/("(?:[^"\\]|\\.)*")(\s*:)?|[{}]/g)) {
    if (token === "{") open.push(new Set());
    else if (token === "}") open.pop();
    else if (colon) {
      const [seen, plain] = [open.at(-1)!, JSON.parse(name!) as string];
      if (seen.has(plain)) throw new InvalidError(`the field ${name} is repeated`);
      seen.add(plain);
    }
  }
  return value;
}
