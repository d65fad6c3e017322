import { toHex } from "../codec.js";
import { parseAddress } from "../keys.js";
import { mint } from "../once/mint.js";
import type { Prover } from "../prover.js";
import { checkpointOf } from "../span.js";
import type { Account } from "../verifier.js";

/** Takes any proof of the account, however old. With none, the ref's past begins at the genesis. */
export function newRef({ genesis }: Prover, address: string, proven: Partial<Account>, ledgerHasRefs: boolean): string {
  const random = crypto.getRandomValues(new Uint8Array(16));
  if (!ledgerHasRefs) return `ref-${toHex(random)}`;
  return mint(genesis.chainId, parseAddress(address), checkpointOf(proven), random);
}
