# A change to signers that could not reach the producers stopped the chain

window-3. Found by a model that tested e266838b and wrote none of the code.

**How it showed.** Two of four signers were replaced by ones that a firewall kept from the producers. They followed the chain through other signers, so `submit` and their doctors found them ready. No block came after the switch, and the doctor said that nobody was missing. A new producer that no gateway could reach went in too.

**Cause.** Each next member was asked only about itself, and whether it had a listed gateway. Nobody asked about the links between them.

**Fix.** A signer now vouches only while the answers show a whole path for a payment:

| The switch | Needs |
|---|---|
| Changes the signers, or drops a standing producer | 70% of the next weight with links to one and the same producer |
| Changes the signers | Each of those with a link to a gateway that stays listed |
| Drops a standing producer or a gateway | That producer with a link to such a gateway |

The call that told of gateways now takes a list of keys, which the release before ignores. Such a node counts as linked. If both ends of a link are new, neither knows of the other, so the asker sends them the switch, and they dial. All members are asked at once, where the three lists took a round trip each.

If the asker itself reaches no producer or gateway of a list, those may all be dead, and that part is left out. Otherwise nothing could replace them.

`submit` refuses such signers before it sends anything. A signer with a link to no producer fails `/readyz`, and other nodes' doctors count it as missing.

**Cost.** To drop a standing producer, each signer now asks every other, as for a change of signers. A new gateway that does not listen cannot come in by the same switch as 30% of new signers.

**Tests.** `TestASwitchWaitsUntilTheNextMembersHaveTheLinksThatPaymentsNeed` and `TestASignerWithALinkToNoProducerSaysSoAndIsFoundOut`.
