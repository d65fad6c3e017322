# What Bitcoin, S3 and HTTP expect

**The problem.** The code was read against the texts of Bitcoin Core, S3, HTTP and systemd, and departed from them in 13 places. The tests had missed them because btcd, SeaweedFS and Go's own client are more forgiving.
Neither Core nor AWS was run, then or since.

## Bitcoin

| Need | Chosen | Not chosen |
|---|---|---|
| Fees | The node's estimate for the next block, read once for each tip, between the operator's bounds. With no estimate the last rate stays. | Failing the post: a Core node that has just started has no estimate, and finality would stop. Falling back to 10: one lost reply would strand a bid. |
| Dropped transactions | Send all that wait again, at the first post on each tip. | Telling which were dropped. The node cannot know. |
| Waiting anchors | Each replaces the last, for a satoshi a byte, unless a bid hangs on that one or the fee would pass `base.max_fee_rate`. By calculation that cuts anchors' fees to a third at 10 satoshis a byte. A chain of them is replaced whole when the market has passed it, or it has 24. | Chaining them all, as at first. We feared a miner that has not seen the last replacement, but it just mines an earlier anchor. The lab's own miner did put both in one fork, and was mended. |
| Starting | A checkpoint of the coins 100 blocks down, with a checksum. Any doubt about it means reading again. | Saving the waiting transactions too. The wallet is simple because it assumes nothing about what it sent. |
| An address | All three forms, since `init` contacts no node. | |
| Running out | Two gauges, since bids stop while the coin for anchors is still whole. | One total, which would hide that. |

## A transaction that poses as a node

A receipt does not fix the depth of its Merkle path. So a miner with 2^81 hashes could hang a forged anchor below a transaction of 64 bytes, and call a confirmed payment final early (BIP 53).
The coinbase's path would fix the depth, for about 400 bytes in each final receipt and a new format. Instead all three verifiers refuse a path on which a pair of nodes reads as a transaction. Saved receipts still verify.

By calculation one true pair in 2^58 reads so. A miner with about 2^50 hashes could make one on purpose, and so spoil the receipts that rest on one anchor. That is a refusal, where the other was a wrong answer.

## HTTP and S3

A chunked body was read through the parser's own reader, which after a long head was a copy of the head alone. So such requests were refused. Bodies now always come from the connection.
A length beside chunks ends the connection, an empty line between requests is skipped, `Host` is required, and HTTP/2 answers `Expect`.

Uploads carry an MD5, which Object Lock demands. A machine's role is used for any of AWS's hosts, and for no other, which must not see its token.

## Browsers and clocks

`EventSource` gives up on 503. Answering 200 and closing keeps it trying, but would hide the refusal from every other client. So only a request with both of the headers that `EventSource` sends gets that, with the problem as an event.

The unit does not pull in `systemd-time-wait-sync`. That waits without limit, so a machine that cannot reach a time server would never start its node. The unit polls `timedatectl` instead, until the machine has been up for 90 s.
That line has been tested in a shell and by `systemd-analyze verify`, and not under a running systemd.
