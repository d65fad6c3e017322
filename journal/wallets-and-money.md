# Wallets under rule version 2

**The problem.** The clients were built on three facts that currencies end: only the wallet uses its account's nonces, only transfers and fees change a balance, and a transfer has at most 234 bytes.
Commit 75133d4 had wallets with currencies, but it came before the check for restored stores and before the audit of `Incoming`, so most of it was written again.

| Question | Options | Chosen |
|---|---|---|
| A seizure uses a nonce that no store has. | Stop with `StoreBehindError`, as for any unknown transfer; or look for seizures. | Look, if the currency has a freezer and at most 1,000 nonces are missing. Only a proven seizure counts. It never ends the search back of a store with no checkpoint, or it would vouch for lost payments before it. |
| A rise of supply credits the issuer with no transfer. | Fetch `/v1/signers`, which can be 256 MiB; or walk back through the changes of settings. | Walk back, and only if the transfers alone do not add up. Each step must land on a header that brought in the settings that it set out from, so a liar can neither skip a rise nor crawl. An account that adds up pays nothing for this. |
| Should payments expire by default? | Always, as in 75133d4; or only where there is a freezer. | Only there. Programs of 82e19f7 rely on a payment with no end, and nothing else can hold one up for years. The life is ten minutes and not 300 blocks, since the interval can now be 50 ms. Each queued transfer adds 10 ms, or a large payout's last rows would expire. |
| Is the receiver open? | A gateway's word, or a proof. | A proof where there is a freezer, since a lie would stall its freezes. Elsewhere the word, which needs no pairing. |
| Rule version 1 paid currency 0 to addresses that now hold pesos. | | Audits skip a transfer whose currency is not the account's, and a proof from before the switch counts as no proof. A stored payment to such an address can still be followed by its ref. |

## What trying it found

- **A payout of 9,000 from three of five keys never went.** Batches were cut at 8,192 transfers, which at 525 bytes each is over the gateway's 8 MiB of hex. Both clients now cut by weight. No test on paper showed it, since that gateway has no such bound.
- TypeScript allowed 512 bytes of reply for each of a block's transfers, so it would have refused a large block of long ones. This was found by reading.
- An address that the switch has emptied has a true proof of zeros, and must still be opened with the reserve. A proof alone is therefore not "open".
- The first listing of currency 0 takes its supply from 0 to the genesis's in the settings, and is no rise.

## What a plain payment costs

Old (94482879) and new took turns on four cores of a busy machine, each against its own devnet with blocks of 250 ms. The processor time is the client's alone.

| Client | Runs of each | µs a payment, old | New | Median p99, old and new |
|---|---|---|---|---|
| Go, `BenchmarkPlainPayments` in `test/wallets` | 14 | 70.0 (61 to 77) | 71.6 (64 to 84) | 267 and 264 ms |
| TypeScript, 100 payments at once | 5 | 2,068 (1,933 to 2,212) | 1,824 (1,722 to 2,181) | 274 and 266 ms |

Go's medians differ by 2%, against a limit of 4%. But the runs spread far more than that: the first five pairs alone gave 8%. A profile shows no new cost. It has not been timed on a quiet machine.

## What is left

- A freeze that moves no money leaves no trace in a balance, so a statement cannot prove that it shows them all, and says so.
- The warning of a frozen receiver rests on a proof up to 30 s old.
- A payment to an address of another currency that is still open at the switch can never be confirmed. Its wallet must cancel it.
