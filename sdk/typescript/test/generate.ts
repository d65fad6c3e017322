import { readFileSync, writeFileSync } from "node:fs";

import { here, startDevnet, typesOf } from "./devnet.js";

const schema = readFileSync(here("../../client/postgres/schema.sql"), "utf8");
writeFileSync(
  here("src/schema.ts"),
  `// Made from the Go client's schema.sql by \`npm run generate\`. Do not edit.

/** Makes the tables and functions. \`PostgresStore.open\` runs it if they are missing. */
export const SCHEMA = \`${schema}\`;
`,
);

const devnet = await startDevnet();
try {
  writeFileSync(here("src/openapi.ts"), await typesOf(devnet.gateways[0]));
} finally {
  await devnet.stop();
}
