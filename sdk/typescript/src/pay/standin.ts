// Each payment needs a transfer by which `check` and `cancel` can find it. If none was signed, it gets a stand-in, which is
// never sent, and which no block can take: its claim is always true, and it has expired.

import { concat } from "../codec.js";
import { yieldIfDue } from "../deadline.js";
import { SIGNATURES_PER_TASK, signAll, spenderOf } from "../owner.js";
import type { Payer } from "../payer.js";
import type { Payment } from "../payment.js";
import { bodyOf, isKeyed, SIGNATURE_BYTES, Transfer } from "../transfer.js";
import type { Engine } from "./engine.js";

/** No transfer can have the terms of a malformed payment, so one of 1 to the sender itself stands in for that. */
export function bodyOfStandIn({ payer }: Engine, ref: string, payment: Payment): Uint8Array {
  const unpayable = { fee: 0n, nonce: 0, validUntil: 1, deadlineMs: 1, claim: { ref, since: 0 } };
  const bodyFor = (terms: Payment) =>
    bodyOf(payer.sender.account, { ...terms, ...unpayable, generation: payer.keys.generation });
  try {
    const body = bodyFor(payment);
    withBlankSignatures(payer, body); // which parses it
    return body;
  } catch {
    return bodyFor({ to: payer.address, amount: 1n });
  }
}

/** If a signer fails, the rest get blank signatures. They then name their payments, but `check` refuses them. */
export async function signStandIns(payer: Payer, bodies: Uint8Array[]): Promise<Transfer[]> {
  const signed: Transfer[] = [];
  try {
    while (signed.length < bodies.length) {
      const some = bodies.slice(signed.length, signed.length + SIGNATURES_PER_TASK);
      signed.push(...(await payer.inTurn(() => signAll(payer.sender, some))));
      await yieldIfDue();
    }
  } catch {
    for (const body of bodies.slice(signed.length)) signed.push(withBlankSignatures(payer, body));
  }
  return signed;
}

function withBlankSignatures({ sender }: Payer, body: Uint8Array): Transfer {
  const policy = isKeyed(body) ? spenderOf(sender) : sender.policy;
  if (!policy) return Transfer.parse(concat(body, new Uint8Array(SIGNATURE_BYTES)));
  const signers = Uint8Array.of(2 ** policy.needed - 1);
  return Transfer.parse(concat(body, policy.bytes, signers, new Uint8Array(policy.needed * SIGNATURE_BYTES)));
}
