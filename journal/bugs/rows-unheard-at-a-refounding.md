# A row stayed pending for good after a refounding

The command line signs a row, the network dies, and the wallet's book lacks some of that network's transfers. Nothing can then show whether the row is in the opening balances. [An earlier fix](breaking-refs.md) stopped the wallet from paying it again, but left no way to finish the payout.

| Option | Why not, or why |
|---|---|
| Count: the opening nonce says how many transfers the book lacks | Another machine may have made them, so an equal count proves nothing. |
| Take `--accept` to mean that unnamed rows were never paid | That is how the row was paid twice. |
| List the rows, and take a person's word on each (chosen) | A row of which nothing is said stays pending. |

`--was-paid` adds an entry to the book, as naming a missing payment does. `--never-paid` is a note beside the store. A record in the store itself would be inherited at the next refounding, by when this network may have paid the row, so the note is a file that is not inherited. Losing either only brings the question back.

The same listing covers rows that were signed below rule version 4 and that the store's checkpoint cannot decide. TypeScript and Python keep no journal of ref transfers, so they have no such rows from version 4. TypeScript can name an older transfer as paid with `reconcile`, but has no way to say that one was never paid: such an order needs a new ref.

## What is left

A wallet knows its own store by the signatures, which it can check for this network and the one before, or else by its book. A test that deleted the book at two refoundings in a row got `ErrForeignStore`, since the store began with a transfer of the first network. A wallet with no book now goes by its store's last transfer: `TestAWalletThatLosesItsBookAtTwoRefoundingsKnowsItsStore`.

If that one is of the first network too, nothing tells the store from one of an unrelated network, since a genesis names only the network before it. That wallet still stops, with an error that says to put a book back, and nothing is paid wrongly. To take such a store on trust was weighed again: one from a trial network with the same key would then have its rows called paid.
