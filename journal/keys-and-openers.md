# Keys that change, and openers

An address was its keys for good, so a lost phone or a departed officer meant a new address, with no paid refs and no history. And only a reserve bounded the nodes' memory, so a new customer's first remittance of 100 USD burned 6.8% of it.
Rule version 4 changes both. [The protocol](../docs/protocol/keys.md) has the rules. This page has the choices.

## Where the keys live

| Option | Why not |
|---|---|
| A generation in the top bits of the nonce | Claims count transfers by the nonce, and [it has few bits to spare](refs-in-the-ledger.md). |
| A field for the key in each record | Every account would pay for it, and [snapshots write a record's address once](smaller-snapshots.md). |
| A hash of the policy in the two numbers of a second record | Under 128 bits, so a co-signer could make two policies with one hash. The numbers would also upset every sum of supply. |
| Only a record for each policy | Nothing would say which generation is the present one, since absence has no proof. |
| **A record that counts generations, and one whose address names each policy** | Chosen |

So the new records are ordinary ones with no balance, and snapshots, buckets, proofs and last balances carry them unchanged. A first change adds two, and a later one adds one, with one more for a new master. None is ever removed, so each costs a reserve.

**A rekey with a stale number is invalid.** In a draft it was confirmed and did nothing, and its receipt then proved nothing. The price is that the pool must drop a change's rivals along with what the old keys signed.

**The master can change too.** With a fixed one, a firm could never drop an officer from the policy behind its address.

**Anyone may send a change.** A thief controls the account's nonce and its balance, so the change rests on neither.

**A named ref outlives the keys.** A wallet that the change has shut out calls such a payment pending, since the new keys may pay it. Only an unnamed one is rejected. [The model of refs](../internal/chain/accounts/once_test.go) fails without that, or if a change touches the nonce.

A rekey is now the longest single transfer, at 1,236 bytes against 716, and the limit on a batch's bytes grew with it.

## Openers

An opener admits a pocket by its address alone. The sketch had it give the terms, which would have been another form of transfer, and checks nothing that the first hold does not.

In [the guide](../docs/openers.md) a new customer now pays 0.03 USD and 0.60 MXN, against 2.03 and 81.40. The opener pays five least fees. `TestReplicasThatAreKilledTakeNewCustomersThroughARemittanceForCents` passed once with `-customers 1000`, and takes 100 by default.

**An order's kind is in its `receiver` column,** after the address. A new column would have needed a lock on the table, another row type, and a way to load each older dump. A second table could be left out of a restore, and a hold would then read as a payment. As it is, all the SQL that compares, copies or restores a receiver does the same for the terms. Only replicas under version 4 can meet such a row.

**An order expires at a time, and not after one,** since each replica that starts afresh would begin the wait again.

## What a plain payment pays

The budget was 2%. These are instructions for each plain payment, counted once by cachegrind on one thread. They compare a38bdb7d with 410c8a0e and the later form of `AccountIn`, so no other change is in them. **Time was not measured,** since no quiet machine was free. Under cachegrind signatures are checked without AVX-512, so where a processor has that, the share is larger.

| | Before | After | |
|---|---|---|---|
| `BenchmarkSubmit`: a gateway checks and admits it | 54,205 | 54,715 | +0.9% |
| `BenchmarkExecution`: executed twice, hashed and committed | 14,021 | 14,330 | +2.2% |
| Both | 68,226 | 69,045 | +1.2% |

At first execution rose by 4.1%. Half of that was `AccountIn`, which two more flags had made too large to inline.

## Two people approve a payout

Approvals take days, and a claim lapses after 4,096 blocks.

| Option | Why not |
|---|---|
| One order for each row | 50,000 signatures, and any other payment ends one |
| Bulk transfers that all carry the draft's claim | All but the first lapse in about two hours, or in nine minutes on a full network. |
| The same, each with the nonce that it expects | That is a false checkpoint, and wallets count receipts from those in confirmed transfers. |
| Bulk transfers with exact nonces, sent in turn | Built, and taken out: a row could be paid twice |
| One bulk transfer with an exact nonce | Chosen at first, and then replaced by [parts that follow a lead](payouts-in-parts.md) |

**Several parts were built, and taken out before any release.** A later part's claim is true only if the parts ahead of it took the nonces between. `SubmitPayout` saw to that, and the ledger cannot. Say that a row was paid in another way, the window dropped its ref, and the account came to the very nonce of that row's part. Whoever held the signed file could then send the part, and a test showed the row paid twice. At first we put parts behind an option with a warning, which is no fix. Commit 90e2a9b6 has the code and that test.

A single order had no such gap: its nonce was the account's when its refs were proven unused, so any other payment ended it. But 50,000 rows took 50 orders, until [a new rule](payouts-in-parts.md) closed the gap.

The clerk's store does not note a draft, or a row that an approver refused could never be corrected. Only the texts of its refs are kept, so that the usual checks of later payouts work once the rows are paid.

## Deleted

Orders collected their own signatures. They and key orders now share that code, in both clients.

Promise E27 read: "An address holds one currency under the same keys for good, and no transfer moves money from one currency to another." It no longer says "under the same keys".

## Left

- A pocket's takers are keys, and a change of an account's keys does not reach them. A stolen key stays a taker until the pocket's deadline, though it can pay only the payee or the home.
- Each currency's account changes by itself.
- A pocket's return does not name the payee, so the payee gets no webhook for it.
- Passkeys were tried only with Chromium's virtual authenticator.
- The Python package reads changed accounts and rekeys, and makes neither.
- An exchange still takes four pocket records for each customer.
