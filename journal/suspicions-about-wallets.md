# Suspicions about wallets

Models that tested the clients and commands left these leads of losses and wrong answers. "Tried" means that a test was run for the verdict. "Read" means that it rests on the code, the manual or the linked entry.

## Bugs that these leads found

| Suspicion | How | Outcome |
|---|---|---|
| An order that is drafted again after a refounding is paid twice. | Tried | [Fixed](bugs/bug-72e50e95-refounded-order.md). |
| A slow clock gives a false `ErrOtherChain`. | Tried | [Fixed](bugs/bug-72e50e95-slow-cursor.md). |
| A producer that the genesis gave 0 has no statement. | Tried | [Fixed](bugs/bug-72e50e95-empty-producer.md). |
| `receipt` writes over another receipt, or exits with 1 at a timeout. `verify` calls UTF-16 or wrapped hex invalid. | Tried | [Fixed](bugs/bug-72e50e95-receipt-files.md). |
| A dry run passes where the payout stops for `--record-checked`. | Tried | Fixed: it makes the same check. `TestNothingIsPaidAgainUnaskedOnARefoundedNetwork`. |

## Dealt with earlier

All were only read, most by the title of their entry.

| Suspicion | Entry |
|---|---|
| A wallet with no store, or no checkpoint, pays a ref again. | [clients-13](bugs/bug-72e50e95-clients-13.md), [clients-1](bugs/bug-72e50e95-clients-1.md) |
| A restored wallet pays again what is still pending. | [Rounds](rounds.md), which say what is left |
| `Incoming` gives seizures as deposits. | [clients-14](bugs/bug-72e50e95-clients-14.md) |
| A frozen receiver is paid. | [clients-15](bugs/bug-72e50e95-clients-15.md) |
| A changed ref, a joined file or a comma has a row paid wrongly. | [commands-16](bugs/bug-72e50e95-commands-16.md), [shops-17](bugs/bug-72e50e95-shops-17.md), [commands-5](bugs/bug-72e50e95-commands-5.md) |
| A file that broke off is taken as whole. | [payers-6](bugs/bug-72e50e95-payers-6.md), which says what is left |
| A repeated Python run pays twice. | [shops-15](bugs/bug-72e50e95-shops-15.md) |
| A second `send` with no ref passes for a retry. | [commands-19](bugs/bug-72e50e95-commands-19.md) |
| `final` goes back after a restart. | [clients-9](bugs/bug-72e50e95-clients-9.md) |
| A payment has no receiver, `Cancel` says `rejected` after a restore, or two wallets share a store. | [leads-1](bugs/bug-72e50e95-leads-1.md), [leads-2](bugs/bug-72e50e95-leads-2.md), [leads-3](bugs/bug-72e50e95-leads-3.md) |
| A rival's receipt passes as final. | [rival](bugs/bug-72e50e95-rival.md) |

## Left as they are

All were only read.

| Suspicion | Outcome |
|---|---|
| The libraries' `NewOrder` drafts an equal order with no question. | True, as `Send` with no ref pays again. It has no store, refuses a ref, and the guide says to submit the first file again. Two drafts with one `Nonce` pay once. |
| `reconcile --accept` pays again a ref that nobody names. | True. Refs are not on the chain. |
| An unfreeze lets a thief's payments through. A lost policy loses its money. | Both follow from the rules. |
| `BrowserStore` cannot notice cleared data. | It is then a restored store, which rounds cover. |
| A backup keeps the mark of a `send` with no ref. | After an hour the command asks. Within it, it follows the first payment, and says so. |
| An outage lengthens a payment's lifetime. | True, by a day at most. Otherwise a payment from an old proof could be born expired. |
| The search for a used nonce stops after a million entries. | True. It then fails, and decides nothing. |
| `History` and `Events` believe a liar, or another network's gateway. A liar can call an account unknown. | True. None of these is proven, as the guide says. |
| Python's check of signatures is stricter than the chain's. | True, and its vectors test that. It refuses only what no ordinary signer makes. |
| `statement --from` fails with no `--since`. A statement of a pocket's home record blames the gateways. | Both are errors, and give no figure. The second one's words are wrong. |
| `verify` and `receipt --wait final` exit with 0 on a mere claim of `final`. | With no base chain they print what is proven, and that the rest is not. |
| A miner's date has a receipt refused after a retirement. | It is then called neither proven nor forged, and can be fetched again. |
| An exchange's 15 blocks are too few on a quick chain. | It expires, and nothing moves. |

## Not settled

- `status ID` of a transfer that was replaced at a higher fee stays `pending` if no gateway has its bytes. That was not run.
- Some old transfers of a batch got `behind` at healthy gateways, and btcd once counted five confirmations for a final anchor. Neither was repeated.
