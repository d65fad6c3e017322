# A forged `NewRef` text could have its ref paid twice

A text from `NewRef` names a height and a nonce. Once the ledger's window has forgotten the ref, a wallet that is given the text again counts the account's transfers from that checkpoint. Anybody could write such a text, since its checksum had no secret.

The height was harmless: every wallet claims at least that height, so no payment lies below it. The nonce was not. With a nonce that is one too high, the count is whole with one receipt missing, and a gateway hides the one that paid the ref.

## Options

| Option | Verdict |
|---|---|
| Count only receipts whose signed nonces are at least the text's | Sound with no secret, but a busy account's claims always lag. The span then reaches back to the account's last quiet moment, which may be its first block. |
| Believe the text for the first payment, and read the whole book for a retry | The false nonce is then signed into a claim. `Cancel` and `Check` count from signed claims, so the bug would only move. |
| A signature in the text | 128 more digits, a call of the signer for each ref, and one key of a policy could forge. |
| **A MAC under a key that is derived from the account's signatures** | Chosen. One call of each signer in a wallet's life, so it works with a hardware module. A forger needs as many keys as a payment does. |

A text whose MAC is wrong is an ordinary name, which is always safe. So a wallet with other keys of the same policy, or with a randomized signer, only reads more.

The checksum stays. Below rule version 4 a wallet pays an ordinary name with a tag, and a minted ref skips the fence. All wallets must therefore agree on which texts never get a tag, whatever keys they hold.

## What was deleted

`Client.NewRef` and `client.newRef`, which needed no key, and were never released. `quillway ref` now needs the account's keys.

## Tests

`TestAForgedNewRefIsPaidOnceThoughAGatewayHidesItsPayment` pays twice if the MAC is not checked. Go, TypeScript and Python read the same scripted texts, and the Python client pays a ref that Go has minted.
