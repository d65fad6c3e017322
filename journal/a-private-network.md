# A private network

**The problem.** A `curl` with no key listed an employer's salaries and memos. Anyone could run a gateway, a balance proof showed seven neighbours' balances, and a wallet read each receiver's whole account to learn whether it was frozen. No firm could launch to consumers on that.

The promise that we chose is a bank's: hidden from the public and from other customers, and plain to those who run nodes. [The guide](../docs/operate/private.md) says who can still see what.

## Passes

| Design | First payment | For each later read | Verdict |
|---|---|---|---|
| The wallet signs a challenge, and each gateway answers with a token under its MAC | One more round trip at each gateway, and the survey asks all of them | One MAC | Rejected |
| Each request is signed | No more | A signature to check, about 50 µs, which is several times the read | Rejected |
| **A pass that stands by itself, and a table of the passes whose signatures have been checked** | No more | One SHA-256, and one look at the account's keys | Chosen |

The table has 2^20 slots of 16 bytes, with no lock and no list. It says only that a signature is good. What the signature is worth (the expiry, the account's generation of keys, the list of followers) is asked at every read, again after any wait, and before each block of a stream. So there is no state to revoke.

A pass names no gateway. Every gateway is a follower, and learns nothing from another's pass. To bind it to a host would need each gateway to know its public names, or it would believe the `Host` that a thief sends.

A wallet's own passes last a day, since a phone in the wrong time zone would otherwise read nothing. A browser at first put the pass in the query, to spare a preflight for every URL. [It no longer does](bugs/bug-e266838b-K16.md).

A wallet whose keys have changed must know its generation before it can sign a pass. So the record of an account's keys is public, and such a wallet spends one request on it. To leave the generation out would let the passes of a key come back to life if that key did.

## Leaves

A proof must show one record, and let nobody test a guess at another: a colleague's address is known, and a salary has few digits.

| Salts | Verdict |
|---|---|
| From the leaf's other records | No secret, but an employer who opens eight accounts in a row knows them all. |
| From a secret in a file that followers share | One more thing to hand out, back up and lose. Every reader of a snapshot (the archive, salvage, the checks of pieces) would need it passed in. |
| From a record at the start of each page | It moves positions, and so touches execution. |
| **From a secret that rides in each snapshot piece** | Chosen. It takes the place of a sibling that is always zeros, so no format grows, and each piece still checks itself against the root. The price is a limit of 2^29 records. |

A salted record has 64 bytes, as an inner node has, so a leaf is 15 hashes of one shape, which go through the vector code 32 leaves at a time. A proof keeps its 1,296 bytes: the salt and three siblings lie where the neighbours were. So short proofs, the wire and saved proofs needed no second form, and a checker needs no setting.

We tried on paper to encrypt the neighbours in place of hashing each, which would keep one hash a leaf. A fixed keystream gives away the difference between two balances.

## Followers

We first meant to refuse a stranger's link. But a node on an old disk must catch up from members that it has not heard of, and `settings show` calls the roll with a key that it throws away. So anyone may link, and one wrapper around the network sends a stranger nothing but queries and answers about heads. A new frame or call is private unless `followers.go` names it. A new route is for followers unless `access.go` says otherwise.

## What the first sketch missed

- **Refusals were an oracle.** A forged transfer from a victim could draw `insufficient_funds` or `nonce_used`, and a seizure or a keyed transfer under the thief's own policy has a good signature. A private gateway checks the signature and the keys of whatever it refuses. Nobody signs a return, so it takes none.
- **An id can be guessed,** since a transfer with no ref or tag has no random bytes. So another's transfer and nobody's get one answer, after the same wait. That answer cannot be `not_found`, which a person would read as "not paid".
- **Clients treat refusals as answers** in a dozen places, such as "no gateway has this ref". So a refused read is not a problem document by the time that they see it.
- **A payout proved its rows by fetching whole blocks.** It now reads the sender's receipts in that block.
- **A pocket's address does not name its parties,** and before its first hold nothing does. The client sends the terms, or the gateway finds them in the first hold.
- **A seizer's or a taker's account may never have been paid,** and they too must ask whether a receiver is frozen. Running the guides to money on a private devnet found that.

## What it costs

`bench/quick calm --scale 0.2 --seconds 15 --no-audit --load "--reads -1" --net "--accounts 1000000"` has 30 signers carry 6,000 payments and 24,000 reads a second, here on 32 quiet cores. The three took turns, three times. Each cell is the median, with the range.

| | p99 of a payment, ms | p99 of a read, ms | A signer's µs a payment | A gateway's, with the reads |
|---|---|---|---|---|
| Before (35b26781) | 591 (547 to 610) | 28 (23 to 33) | 67 (63 to 69) | 154 (141 to 161) |
| Open (3642baaf) | 549 (536 to 610) | 24 (20 to 26) | 66 (63 to 66) | 150 (140 to 152) |
| Private (3642baaf) | 540 (529 to 597) | 25 (23 to 26) | 65 (64 to 66) | 182 (175 to 184) |

A private network's wait is the same, and its gateways use 21% more CPU. Salts raise the state root's cost from 102 to 123 ns a payment (`BenchmarkExecution -execution-private`), which is lost in a signer's 65 µs.

An open network may pay 1%. It used less CPU than before in each of the three pairs, but runs differ by about 5%, so they cannot resolve 1%. On four busy cores it had come out 5 to 7% dearer. Neither kind was measured at 30,000 a second.

## Left

- The secret never changes. To change it would rehash every leaf in one block.
- A node that is catching up goes by the followers of its own height.
- Neighbours' hashes show when they change. Salts that depended on the whole leaf would hide which of eight it was, for about half as much hashing again, and the higher siblings would still tell.
- On an idle network the hash of the window of refs could confirm a guess at all of its stubs.
- A stranger who outbids the producers costs a hand-off at each election, as any silent producer does. Leaving strangers out of the ranking would end that.
- `notify` reads whole blocks, so it needs a follower's key.
