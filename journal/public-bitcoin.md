# What Bitcoin, S3 and HTTP expect

**The problem.** The code was read against the texts of Bitcoin Core, S3, HTTP and systemd, and departed from them in 13 places. The tests had missed them because btcd, SeaweedFS and Go's own client are more forgiving.
Neither Core nor AWS was run, then or since.

## Bitcoin

| Need | Chosen | Not chosen |
|---|---|---|
| Fees | The node's estimate for the next block, read once for each tip, between the operator's bounds. With no estimate the last rate stays. | Failing the post: a Core node that has just started has no estimate, and finality would stop. Falling back to 10: one lost reply would strand a bid. |
| Dropped transactions | Send all that wait again, at the first post on each tip. | Telling which were dropped. The node cannot know. |
| Waiting anchors | Replace them when the market has passed them, or 24 are chained. That removed the rule which refused to post at 100. | Replacing each with the next. By calculation it would cut anchors' fees to a third at 10 satoshis a byte, but a miner that has not seen the last replacement, and a key with one coin whose bid hangs on the anchor, need a real network to judge. |
| Starting | A checkpoint of the coins 100 blocks down, with a checksum. Any doubt about it means reading again. | Saving the waiting transactions too. The wallet is simple because it assumes nothing about what it sent. |
| An address | All three forms, since `init` contacts no node. | |
| Running out | Two gauges, since bids stop while the coin for anchors is still whole. | One total, which would hide that. |

The depth of a receipt's Merkle path is named in the guarantees, and not fixed. The coinbase's path would add about 400 bytes to each final receipt, against an attack that takes 2^81 hashes and can only call a confirmed payment final early.

## HTTP and S3

A chunked body was read through the parser's own reader, which after a long head was a copy of the head alone. So such requests were refused. Bodies now always come from the connection.
A length beside chunks ends the connection, an empty line between requests is skipped, `Host` is required, and HTTP/2 answers `Expect`.

Uploads carry an MD5, which Object Lock demands. A machine's role is used for any of AWS's hosts, and for no other, which must not see its token.

## Left to the manual

`EventSource` gives up on 503. Answering 200 and closing would keep it trying, but would hide the refusal and its reason from every other client.

The unit does not pull in `systemd-time-wait-sync`. That waits without limit, so a machine that cannot reach a time server would never start its node. The operator must choose that.
