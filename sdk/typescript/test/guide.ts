// Runs the manual's examples.

import assert from "node:assert/strict";
import { mkdirSync, readFileSync, writeFileSync } from "node:fs";
import { join } from "node:path";

import { type Devnet, here, run } from "./devnet.js";

const page = (name: string) => readFileSync(here(`../../docs/${name}`), "utf8");

export const examplesIn = (name: string) => [...page(name).matchAll(/^```ts\n(.*?)^```/gms)].map((block) => block[1]!);

/** All but those that need several currencies, and those of these pages. */
export function walletExamples(...except: string[]): string[] {
  const links = [...page("README.md").matchAll(/\]\(((?:start|wallets\/[\w-]+)\.md)\)/g)].map((link) => link[1]!);
  return links.filter((name) => !["wallets/money.md", ...except].includes(name)).flatMap(examplesIn);
}

/** Compiles them as one program, which must print what its comments say. */
export async function runExamples(name: string, examples: string[], devnet: Devnet): Promise<void> {
  const [program, path] = [examples.join("\n"), `dist/guide/${name}`];
  mkdirSync(here("dist/guide"), { recursive: true });
  writeFileSync(here(`${path}.ts`), program);
  const flags = "--strict --skipLibCheck --module nodenext --target es2022".split(" ");
  await run(here("node_modules/.bin/tsc"), [...flags, `${path}.ts`], { cwd: here("") }).catch((e) =>
    assert.fail(e.stdout),
  );
  const env = {
    ...process.env,
    QUILLWAY_GATEWAYS: devnet.gateways.join(),
    QUILLWAY_BASE: devnet.base,
    QUILLWAY_GENESIS: join(devnet.dir, "genesis.json"),
  };
  const { stdout } = await run(process.execPath, [here(`${path}.js`)], { cwd: devnet.dir, env });
  assert.deepEqual(
    stdout.trim().split("\n"),
    [...program.matchAll(/\/\/ prints: (.*)/g)].map((line) => line[1]),
  );
}
