# Holds and changeable keys

This is the design of money that lost. It was modelled and attacked, and never built into a node. [What was built](../docs/money.md) is smaller.

**The problem.** A remittance firm must help a customer who has lost a phone, and must change dollars to pesos. The obvious features for those are:

- **Changeable keys.** An account keeps its address, and its owner, or a *recoverer* that the firm runs, gives it new keys.
- **Holds.** A maker sets money aside for a named taker, who may take it until a deadline, by showing a secret or by paying a price in another currency. After the deadline the maker takes it back. Neither side need trust the other.

The first draft had both, beside currencies and freezes. Holds and new keys lived in extra records of the state, called *slots*.

## What the attacks found

A small model of the draft, with no bytes and no signatures, kept its own promises through random hostile operations. So we played a thief against it by hand. All six attacks worked.

| The attacker | Does this | And so |
|---|---|---|
| A thief with the victim's key | Puts 900 in a hold for an unused address of his own, with a deadline that never comes | Freezing the victim and changing the keys get nothing back. Years later he takes the hold and pays it on, in one block. |
| The recoverer alone | Changes a frozen account's keys in the block in which it is honestly unfrozen | It takes the money, although the design meant that to need the freezer too. |
| The freezer and the recoverer | Freeze the network's own account, and give it keys | Fees can be taken back, so they no longer price anything. |
| A thief with the victim's old key | Waits until the victim is first paid in another currency | That new account has the old keys, and he spends it. |
| A thief with the freezer's key | Freezes the victim, and then the freezer | The freezer cannot unfreeze anyone. |
| Anyone who holds an old signed payment | Waits until the keys are changed back | The payment is valid again. |

Four more faults appeared when we put the draft's ideas into the real accounts and pool, as of f6bf1b3:

- **A slot could pose as an account.** If a record may begin with any 32 bytes, an attacker can put a victim's key there. The slot's proof then passed as the victim's, with a balance of 0.
- **A slot could not be used again.** Snapshots rely on a record's first 32 bytes never changing. Rewriting them broke a snapshot in three different ways.
- **A stranger could block anyone's payments.** Once keys can change, a pool must keep a transfer whose keys look wrong, because they may be right a block later. Four such transfers, which cost nothing, kept the victim's own out of the pool.
- **A confirmed payment was filed as rejected,** when the copy in the block had been signed by other keys of the same account.

Each of these has a cure. But the cures are rules that every wallet, auditor and reader of history would have to learn.

## Chosen: three rules, and neither feature

1. **Everything is a transfer.** If it is in a block, it moved its amount from its sender to its receiver. So receipts, statements and deposits work as before. A hold would bend this.
2. **An address says what it is.** It fixes the account's currency and keys for good. So a signature can be checked from a transfer's bytes alone, and no record can pose as another. Changeable keys would break this.
3. **In each block, only one party can send from an account.** That is its owner, or the issuer if the last block left it frozen. So nobody else can spoil a waiting transfer, which gateways rely on when they blame a producer for leaving one out.

The model showed how easily the third rule breaks. Each of these tempting changes let somebody else spoil a waiting transfer, within eight random plays: a freeze that applies at once and not from the next block;
a hold that anyone may take, or return; and a second account that pays the fee.

A lost phone is handled with a spare key, or by freezing the account and seizing its money to a new address. Dollars become pesos at a desk that the customer trusts.

The attacks left their mark on what was built. A freeze may not name the freezer itself or the network's account, and a pool compares transfers without their signatures.

**What it costs.** Someone who loses a key gets a new address, and loses the old one's reserve. Two firms that do not trust each other cannot swap currencies on the ledger. And a phone's secure hardware is of little use, since its key dies with the phone.

## If a customer asks for them

Holds are worth more, and cost less. While the maker is frozen only the issuer may end a hold, and a deadline must be bounded, or a thief can park money as above.
Changeable keys would need a new answer to the stranger in the pool, and must change in every currency at once.

The model and the attacks were never committed, so their code is not in this repository.
