# Founders state one number

**The problem.** Every listed gateway was promised the same rate, and the manual said that it must cover the whole peak, since all wallets might turn to one gateway.
Fifteen gateways at 30,000 a second would be promised 450,000. That needs blocks of 210 MB, where 120 MiB is the most, and signers that can check fifteen times the real load.

| Option | Sum for that network | Verdict |
|---|---|---|
| Each covers the peak | 450,000 | Refused by the settings' own check |
| An equal share of the peak | 30,000 | In a flood, the wallets of one lost gateway are owed nothing anywhere |
| The peak, after the third that are promised most are lost | 45,000 | **Chosen** |
| Regions in the descriptors | 37,500 with five | One more thing for each operator to state and get wrong, to save a sixth |

With one or two gateways the chosen rule is the old one. What a gateway does not use is still lent to the others as spare room, so a rate matters only in a flood.
That is also the price: in a flood, a gateway to which over its share of wallets have turned is owed only its own rate. `--gateway-rate` is for one that always takes more.

Blocks get room for twice the peak. From 135,000 a second that no longer fits, and from 180,000 nor does the lost third. The promises are then as large as a block allows, and the command prints what is left after such a loss.

## The estimates

These are calculated. No network has been run on machines of just these sizes.

| Figure | From |
|---|---|
| 25 µs to check a transfer | A signer of 82e19f7 with no AVX-512 took 21 to 25. |
| 15 µs more at the producer | It took about twice a signer's time on a machine where that was 10. |
| 90 µs for a request | Between 82e19f7's 120 to 130 and today's, since it leaves out new connections. |
| 3,600 bytes for a reply | A proven read in JSON. Proofs as bytes are smaller. |
| Four reads for each payment | The traffic that the project is built for |

Cores and uplinks have half as much again for slack, and every transfer is counted at its largest size.
