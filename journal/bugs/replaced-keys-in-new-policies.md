# A replaced key came back in new policies and pockets

**How it showed.** Maria's address came from her phone's key. The phone was stolen, so she changed keys and made the link `maria`, as [the guide](../../docs/keys.md) says. Then `keys policy both --needed 2 maria desk`, from the guide to openers, listed the stolen key. With `--needed 1` the thief could spend all that the new account received.
And a hold in a pocket from before the change, which the manual says to use again, was confirmed with the stolen key among its takers.

**The cause.** `keys policy` asked the keyring for a name's *account*, and took that for a key. The two were one until keys could change. `--takers`, `--spender` and `--new-master` already asked for its signer. No wallet compared a pocket's takers with its own past.

**The fix.** `keys policy` takes a link's spender, and refuses a link with several keys. In Go and TypeScript, and so at the command line, a new hold or an order for one is refused if a taker, or the takers' whole policy, was the home's spender in an earlier generation and is not its master. The state has a record for each generation's spender, so that needs no history. It costs one read for each such suspect and each generation above the first, and none for an account whose keys have changed at most once. A hold that was paid before is still reported as paid.

**What stays.**
- Takers of a pocket that is open. If a home could change them, it could take its money back, and no payee could trust a hold.
- One key out of an earlier policy of several, since the state has only that policy's hash; and a key that the *payee* has replaced.
- An address that is typed as a key. `keys policy` uses no network, and a first key may rightly live on as the master.

**Tests.** `TestNoNewHoldHasTakersThatItsHomeHasReplaced`, `TestTheGuideToChangingKeysWorks` and `keys.test.ts`.
