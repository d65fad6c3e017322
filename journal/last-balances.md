# The last balances

A chain that has lost over 30% of its keys can only be succeeded by a new network. The audit was the one way to get its balances, and testers broke that in four ways:
it needed [gateways that had never restarted](bugs/bug-72e50e95-operators-2.md) and [all of history](bugs/bug-72e50e95-operators-3.md), it [left frozen money out](bugs/bug-72e50e95-operators-4.md), and it [took an old block for the last](bugs/bug-72e50e95-leads-5.md).

## Where the balances come from

The options were weighed by reading. Only the last was built.

| Option | Verdict |
|---|---|
| Let a restarted gateway serve the audit | It cures only the first bug, and weakens the rule that a node catches up before it answers. |
| Have gateways serve snapshots | A new public route that sends gigabytes, and it still needs a gateway that answers. |
| Open a stopped node's disk | Chosen. The code of an ordinary start loads the snapshot, replays the rest and checks the root. Any role's disk will do. |

The audit keeps its flag, since it is a second opinion. Both write the file through one package.

## Is this disk the newest?

A disk cannot tell by itself. Disks are large and belong to different operators, so each operator sends a small *tip*. Every signer, listed gateway and standing producer must have one, or be named as lost.
A tip has the height of the node's accounts, and the highest height that it knows to be certified: by a head above damage, an anchor, its final height, or its own last signature.

The anchors are judged by the nodes' own tracker. A second reader would have to repeat its rules for junk and for retired keys.

Comparing heights is not enough. A producer makes a certificate, the gateway beside it confirms the block, and their site is lost before anybody else hears. Every survivor is then one block short, and they all agree.
But a signer signs only a block that is decided, and saves it first. So the last block that a surviving signer signed is counted. Its root has no certificate, but the block is executed again on accounts that have one.
At first it was left out unless a listed gateway was lost, which [missed unlisted ones](bugs/bug-72e50e95-admins-9.md).

If the lost signers had 70% of the weight, they could go on alone. Nothing that survives can show such blocks but an anchor or a wallet's receipt.

A tester found three gaps in the first version. A base role that had lost its data passed for one with no later anchor. The refusal named only the first missing anchor, since the tracker stops there, and so made the loss look small.
And a signer with votes but no data could give no tip. A base role that has since mined a heavier fork than a node's copy still cannot be told from one that had a reorg.

## Frozen money

A flag that either drops or releases frozen accounts would have been less code. But both choices are wrong for a stolen key: a freeze takes effect at the end of its block, so even one in block 1 comes too late.
So a genesis may now open an account frozen. That changes no rule for blocks, and no existing chain. An earlier release refuses such opening balances at its start.

A pocket cannot be carried over, since its deadline counts the old chain's blocks. Its money goes home. For a frozen pocket that would be a release, and to freeze its home could stop an innocent shop, so the founders must choose.

The fees used to be left out, since nobody can spend them. They are now kept, so that one check covers everything: the rows of each currency add up to its supply.
