# Interfaces dropped fields that could change what was meant

**How it showed.** A TypeScript replica that was told to freeze an account paid it, since it dropped `kind`. Every reader was then checked for that kind of fault.

| Reader | Dropped | Now |
|---|---|---|
| The HTTP API's bodies | `"wait": "final"` beside a transfer; the first of two `transfer`s | `malformed` |
| Order and exchange files, in Go and TypeScript | An `amount` that a person had added | Refused |
| A genesis, descriptor, proposal, approval, tip or proof of settings | The first of a repeated field; a second document in the file | Refused, by `codec.DecodeJSON` |
| A genesis in TypeScript and Python | Any unknown field | Refused |
| TypeScript's payments, orders, legs, owners, pockets, config and options | `currency`, `valid_until`, a `ref` among the options; a take's `from` | Refused |
| The explorer's tables | The last digits of an amount, beyond a phone's edge | A table that is too wide folds its rows |
| A node's config | `data`, if `Data` followed | Refused |
| Go's `NewOrder` | A take's `From` and `Policy` | Refused, unless they are the pocket's |
| Query parameters, saved receipts, CSV headers | Nothing | |

Gateways' replies stay open to new fields, since a client must outlive a gateway's upgrade, and believes only proofs. So do the lab's traces and histories, which other programs write and annotate.

**For the explorer,** wrapping the digits was rejected, since half a number on each line also reads as another. Folding at a fixed width would miss long codes, so the page measures each table.

**Tests.** `TestDecodeJSONDropsNothing`, `TestABodyHasNoFieldThatWouldBeIgnored`, `TestAnOrdersFileHasNoField…`, `TestThePythonClientDropsNoFieldOfAGenesis`, `fields.test.ts` and `TestCurrenciesAFreezeAndASeizureAreShown`.
`TestAnOrdersFileHasOnlyOneReading` now demands that a file with two spellings of a field is refused, where it demanded that the right one counts.
