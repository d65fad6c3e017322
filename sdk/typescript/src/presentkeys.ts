// Proving whose keys are an account's now.

import { demand, equal, toHex } from "./codec.js";
import { inWaves } from "./deadline.js";
import { NeedsPassError } from "./errors.js";
import { endsBy } from "./expiry.js";
import { onlyFields } from "./fields.js";
import { KeyOrder } from "./keyorder.js";
import { canSign, parseAddress } from "./keys.js";
import { InvalidPaymentError } from "./payment.js";
import { Policy } from "./policy.js";
import type { Prover } from "./prover.js";
import { type Approval, isBehind, type KeyChange, keyRecordOf, type Keys, keysIn } from "./rekey.js";
import { WrongKeysError } from "./terms.js";
import { mayHaveRef, type Terms, type Transfer } from "./transfer.js";
import type { Account } from "./verifier.js";

/** The reason of a pending payment with a named ref, whose transfers a change of keys has ended. */
export const KEYS_CHANGED =
  "the account's keys have changed, so this transfer can never be confirmed; order or cancel its ref with the present keys";

export interface ProvenKeys extends Keys {
  /** Of the proof. It is 0 if no gateway knows of any change, which cannot be proven. */
  height: number;
  /**
   * The keys have changed, and a private network shows this client no more than how often. The generation is then one
   * gateway's word, the other numbers are 0, and `hasRole` throws a `NeedsPassError`.
   */
  hidden?: true;
}

/** On a private network the proof needs a pass or key of the account. */
export async function proveKeys(prover: Prover, account: string, signal: AbortSignal): Promise<ProvenKeys> {
  if (!prover.gateways.passes) return readKeys(prover, account, signal);
  const told = { generation: await prover.generation(account, signal), masterSince: 0, height: 0 };
  if (told.generation === 0) return told;
  return readKeys(prover, account, signal).catch((error) =>
    error instanceof NeedsPassError ? { ...told, hidden: true } : Promise.reject(error),
  );
}

async function readKeys(prover: Prover, account: string, signal: AbortSignal, oldProofWillDo = false) {
  const address = parseAddress(account);
  const record = await prover.keyRecord(keyRecordOf("keys", address), [toHex(address)], signal, oldProofWillDo);
  return { ...keysIn(record?.nonce ?? 0), height: record?.height ?? 0 } satisfies ProvenKeys;
}

export type Role = "spender" | "master";

/** True is proven, and false is the gateways' word. */
export async function hasRole(
  prover: Prover,
  account: string,
  keys: Omit<ProvenKeys, "height">,
  role: Role,
  policy: Policy,
  signal: AbortSignal,
) {
  if (keys.hidden) throw new NeedsPassError(`only a pass or key of ${account} shows whose its keys are`);
  const [address, since] = [parseAddress(account), role === "spender" ? keys.generation : keys.masterSince];
  if (since === 0) return isBehind(policy, address);
  const record = keyRecordOf(role, address, since, policy);
  return !!(await prover.keyRecord(record, [toHex(address), `${since}`, policy.hex], signal, true))?.nonce;
}

/** A sponsor has no pass of the account, and shows the approval. */
function isByMaster(prover: Prover, keys: ProvenKeys, approval: Approval, signal: AbortSignal): Promise<boolean> {
  const { account } = approval.change;
  if (!keys.hidden) return hasRole(prover, account, keys, "master", approval.approver, signal);
  return prover.generation(account, signal, approval).then(
    () => true,
    (error) => (error instanceof NeedsPassError ? false : Promise.reject(error)),
  );
}

const notMaster = (account: string) =>
  new WrongKeysError(`only the master of ${account} can approve a change of its keys`);

/** An account's next change of keys. */
export interface KeyOrderTerms extends Omit<KeyChange, "generation"> {
  /** The account's present master. For a plain key that is `Policy.of(1, [key])`. */
  approver: Policy;
}

export async function draftKeyOrder(prover: Prover, terms: KeyOrderTerms, signal: AbortSignal): Promise<KeyOrder> {
  onlyFields(terms, "a change of keys", ["account", "spender", "master", "approver"]);
  const { account, spender, master, approver } = terms;
  demand(account && spender && approver, "a change of keys needs an account, a spender and an approver");
  const keys = await proveKeys(prover, account, signal);
  const change = { account, spender, master, generation: keys.generation + 1 };
  const order = new KeyOrder(prover.genesis.chainId, change, approver);
  // Where the keys are hidden, a false approver is refused only when the approval is sent.
  if (!keys.hidden && !(await hasRole(prover, account, keys, "master", approver, signal))) throw notMaster(account);
  // In a first change the master is the key behind the address, which is commonly made to be kept offline.
  if (keys.generation === 0 || master || spender.hex === approver.hex) return order;
  const stays = "the keys that are being replaced would stay the master, and could undo this change; name a master too";
  if (keys.hidden)
    demand(
      isBehind(approver, parseAddress(account)),
      `with no pass or key of the account, it cannot be ruled out that ${stays}`,
    );
  else demand(!(await hasRole(prover, account, keys, "spender", approver, signal)), stays);
  return order;
}

/** Refuses each rekey that is not its account's next change. */
export async function checkApprovals(prover: Prover, payments: Terms[], signal: AbortSignal): Promise<void> {
  const approvals = payments.flatMap(({ approval }) => approval ?? []);
  if (approvals.length > 0) await inWaves(approvals, signal, (one, signal) => checkApproval(prover, one, signal));
}

async function checkApproval(prover: Prover, approval: Approval, signal: AbortSignal): Promise<void> {
  if (!approval.verify(prover.genesis.chainId))
    throw new InvalidPaymentError("the approval has a bad signature, or is for another network");
  const { account, generation, spender, master } = approval.change;
  if (![...spender.keys, ...(master?.keys ?? [])].every(canSign))
    throw new InvalidPaymentError("the approval names a key for which nobody could sign");
  const keys = await proveKeys(prover, account, signal);
  if (keys.generation + 1 !== generation)
    throw new WrongKeysError(
      `the approval is of change ${generation} of ${account}, which has had ${keys.generation}; see whose its keys are now, and approve another change if need be`,
    );
  if (!(await isByMaster(prover, keys, approval, signal))) throw notMaster(account);
}

/**
 * Refuses a hold whose takers have been its home's spender, together or one alone, and are now neither that nor its master.
 * Such keys may be a thief's, and nothing can take them off a pocket.
 */
export async function checkTakers(
  prover: Prover,
  payments: Terms[],
  generation: number,
  spender: () => Policy,
  signal: AbortSignal,
): Promise<void> {
  if (generation === 0) return;
  const pockets = new Map(payments.flatMap(({ kind, pocket, to }) => (kind === "hold" ? [[to, pocket!]] : [])));
  const questions = [...pockets.values()].flatMap(({ home, takers }) => {
    const others = takers.keys.filter((key) => !spender().keys.some((present) => equal(present, key)));
    const suspects = others.map((key) => Policy.of(1, [key]));
    if (others.length > 0 && takers.keys.length > 1) suspects.push(takers);
    return suspects.flatMap((suspect) => Array.from({ length: generation }, (_, then) => ({ home, suspect, then })));
  });
  if (questions.length === 0) return;
  await inWaves(questions, signal, async ({ home, suspect, then }, signal) => {
    if (!(await hasRole(prover, home, { generation: then, masterSince: 0 }, "spender", suspect, signal))) return;
    if (await hasRole(prover, home, await proveKeys(prover, home, signal), "master", suspect, signal)) return;
    throw new WrongKeysError(
      `${home} has replaced keys that are among the pocket's takers; name takers that have its present spender`,
    );
  });
}

/** What a payer knows of its account's keys. It may sign for the last generation that it knew, since the ledger refuses any other. */
export interface OwnKeys {
  generation: number;
  /** Above generation 0: the payer's policy is the spender. */
  areOurs: boolean;
  /** Read them with the account. */
  inDoubt: boolean;
}

export const FIRST_KEYS: OwnKeys = { generation: 0, areOurs: false, inDoubt: false };

/** Returns the keys to sign with, for an account that is proven to have changed them. */
export async function readOwnKeys(
  prover: Prover,
  account: string,
  policy: Policy,
  known: OwnKeys,
  signal: AbortSignal,
) {
  if (known.areOurs && !known.inDoubt) return known;
  const keys = await readKeys(prover, account, signal, true);
  demand(keys.generation > 0, "the account's keys have changed, and no gateway proves how often");
  if (known.areOurs && keys.generation <= known.generation) return { ...known, inDoubt: false };
  const areOurs = await hasRole(prover, account, keys, "spender", policy, signal);
  return { generation: keys.generation, areOurs, inDoubt: false };
}

/** An account, and a generation that its keys had reached by the same block. */
export type SenderProof = Account & { generation: number };

/**
 * Reads the keys only if they could decide one of some transfers. It reads them before the account, since a change after the
 * account's block would say nothing of the blocks in between.
 */
export async function proveSender(prover: Prover, sender: string, transfers: Transfer[], signal: AbortSignal) {
  const keys = transfers.some((t) => t.generation > 0) ? await readKeys(prover, sender, signal) : undefined;
  const account = await prover.accountIfKnown(sender, signal);
  if (!account) return undefined;
  const generation = Math.max(keys && keys.height <= account.height ? keys.generation : 0, Number(account.rekeyed));
  return { ...account, generation } satisfies SenderProof;
}

/** Why no block after the proof's can have a transfer, if none can. */
export function endOf(t: Transfer, { header, generation }: SenderProof): "expired" | "keys_changed" | undefined {
  if (endsBy(t, header)) return "expired";
  return mayHaveRef(t.kind) && t.generation < generation ? "keys_changed" : undefined;
}
