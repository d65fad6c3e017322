import { writeFileSync } from "node:fs";

import { here, startDevnet, typesOf } from "./devnet.js";

const devnet = await startDevnet();
try {
  writeFileSync(here("src/openapi.ts"), await typesOf(devnet.gateways[0]));
} finally {
  await devnet.stop();
}
