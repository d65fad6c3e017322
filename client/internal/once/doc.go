// Package once holds the rules by which a wallet pays each ref at most once. It has no clock, network, disk or key: the
// wallet tells it what has been proven, and it says what to sign, send or read next.
//
// The ledger refuses a ref that was used after the height in its transfer's claim. So a ref is paid once if every claim
// is true, and a claim is true because it is made only from a Checkpoint up to which no transfer has the ref. Three things
// keep that so:
//
//   - Extend moves a checkpoint only when a receipt is known for each nonce that the account has used meanwhile.
//   - Unanswered stops named refs while a transfer of an earlier release may have paid one.
//   - Order.Next signs for an exact nonce until the fence has ended the transfers of earlier releases.
//
// A gateway's word decides nothing here. It only makes an order look for proof, and Judge alone turns proof into an outcome.
//
// The TypeScript client has the same rules. Both must pass the scripted cases of testdata/cases.json.
package once
