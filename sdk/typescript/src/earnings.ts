// Two things add to a balance with no transfer, both at the end of a block: a producer's share of the fees, and a rise of a
// currency's supply. Only a plain key can earn the first, and only a policy's account can be the issuer that gets the second.

import type * as api from "./api.js";
import { demand, equal, fromHex, toHex } from "./codec.js";
import { OmissionError } from "./incoming.js";
import { toAddress } from "./keys.js";
import { currencyOf } from "./policy.js";
import type { Header } from "./proofs.js";
import type { Prover } from "./prover.js";
import { currencyIn, type Settings } from "./settings.js";

/** So many times `patienceMs` is how long one gateway may take over its pages of tenures. */
const LISTING_PATIENCES = 15;

export interface Earning {
  header: Header;
  amount: bigint;
  /** Fees too small to create the account. */
  belowReserve?: boolean;
}

/**
 * Returns what an account got as an issuer, from one height to another, both at or below a checked header. It walks back
 * through the changes of settings. No gateway can hide a rise by skipping a change: each step must land on a header that
 * brought in the settings which the step set out from, and a supply never falls.
 */
export async function supplyRises(
  prover: Prover,
  key: Uint8Array,
  first: number,
  last: number,
  top: Header,
  signal: AbortSignal,
) {
  const [rises, own] = [[] as Earning[], (settings: Settings) => currencyIn(settings, currencyOf(key))];
  let after = await prover.settingsAt(top.height + 1, top.nextSettings, signal);
  for (let height = top.height + 1; height > first && own(after).supply !== own(prover.genesis.settings).supply;) {
    const header = await lastChange(prover, height, after.hash, signal);
    if (header.height < first) break;
    const before = await prover.settingsAt(header.height, header.epoch.settings, signal);
    const [old, raised] = [own(before), own(after)];
    const isFirstListing = old.number === 0 && !old.code; // of the money that the genesis made
    if (raised.supply > old.supply && !isFirstListing && raised.issuer === toAddress(key) && header.height <= last)
      rises.push({ header, amount: raised.supply - old.supply });
    [height, after] = [header.height, before];
  }
  return rises;
}

/** Returns the checked header of a block below a height that brought in the settings with this hash. */
function lastChange(prover: Prover, height: number, hash: Uint8Array, signal: AbortSignal): Promise<Header> {
  const request = { path: `/v1/settings?height=${height}`, tokenless: true, goal: "fetch" } as const;
  return prover.gateways.call(request, signal, async ({ since_height: since }: api.Settings) => {
    const otherwise = `the settings of block ${height} did not begin where it says`;
    demand(Number.isSafeInteger(since) && since >= 2 && since <= height, otherwise);
    const header = await prover.header(since - 1, signal);
    demand(equal(header.nextSettings, hash) && !equal(header.epoch.settings, hash), otherwise);
    return header;
  });
}

/** Returns what an account earned as a producer. It fetches whole blocks, since nothing less proves the sum of their fees. */
export async function feesEarned(prover: Prover, key: Uint8Array, first: number, last: number, signal: AbortSignal) {
  const fees: Earning[] = [];
  let { settings } = prover.genesis;
  const add = async (height: number) => {
    const header = await prover.header(height, signal);
    // To go on would let a liar have every header of the chain fetched.
    if (!equal(header.producer, key)) throw new OmissionError(`the list of tenures is false at block ${height}`);
    if (header.count === 0) return;
    if (!equal(settings.hash, header.epoch.settings))
      settings = await prover.settingsAt(height, header.epoch.settings, signal);
    const { minFee, reserve } = settings;
    const share = (await prover.blockTransfers(header, signal))
      .filter((t) => t.currency === 0 && !t.listing && !t.pocket && !t.approval && t.kind !== "return") // the network gets all of any other's fee
      .reduce((sum, t) => sum + t.fee - minFee, 0n);
    if (share > 0n)
      fees.push({ header, amount: share, belowReserve: share < reserve || settings.currencies[0]!.openers.length > 0 });
  };
  for (let [before, listingMs] = [last + 1, 0]; before > first;) {
    const asked = performance.now();
    const path = `/v1/tenures?producer=${toHex(key)}&from_height=${first}&before=${before}&limit=1000`;
    const request = { path, goal: "fetch" } as const;
    const page = await prover.gateways.call(request, signal, ({ tenures, next_before = 0 }: api.Tenures) => {
      demand(Number.isSafeInteger(next_before) && next_before < before, "its pages of tenures do not go back");
      for (const { producer, first_height, last_height } of tenures) {
        fromHex(producer);
        demand(Number.isSafeInteger(first_height) && Number.isSafeInteger(last_height), "a tenure has no heights");
      }
      return { tenures, next_before };
    });
    listingMs += performance.now() - asked;
    // A liar's pages could each go back by one block.
    if (listingMs > LISTING_PATIENCES * prover.gateways.patienceMs) {
      listingMs = 0;
      prover.gateways.preferred++;
    }
    // Each tenure takes the heights below the last, so no block can be counted twice.
    for (const tenure of page.tenures) {
      const low = Math.max(Math.min(tenure.first_height, before), first);
      before = Math.min(before, tenure.last_height + 1);
      if (equal(fromHex(tenure.producer), key)) for (; before > low; before--) await add(before - 1);
      before = Math.min(before, low);
    }
    before = Math.min(before, page.next_before);
  }
  return fees;
}
