# bucket verify passed a copy with no balances.bin

**backups-3. Found by** a model that tested e266838b and wrote none of the code.

**How it showed.** A copy whose `balances.bin` was missing or empty was called whole, with no note. So was one with no `snapshots/`, a changed `addresses`, or a damaged merged manifest.

**Cause.** The listing left out what it could not read, and the check complained only if nothing was left.

**Fix.** Missing balances are a fault unless the genesis can make them. So are damaged addresses and a damaged merged manifest. No snapshot, or no addresses, gets a note.

**Tests.** `TestVerifyDemandsTheOpeningBalancesOfANetworkThatWasFoundedOnAFile`, `TestVerifyNamesWhateverACopyLeftOutOrChanged`.
