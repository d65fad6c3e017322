package tenure

// Layouts are in the notation of docs/reference/formats.md. The limits in docs/reference/bounds.md apply to every bound
// below.
//
// # Frames of the rules
//
// All go on the votes lane. A frame that does not decode gets its sender shunned for 5 s.
//
//   - heartbeat. From, to: producer, all. Layout: `0x01 | turn | resigned:flag`.
//   - ready. From, to: signer, the ranked producers. Layout: `0x02 | turn | ranking | signer set's hash:32 | cause:u8 |
//     signature:48`.
//   - proposal. From, to: producer, all. Layout: `0x03 | mandate | head | chunks:u32 | pledged:proof? | signature:64`.
//   - vote. From, to: signer, those who count it. Layout: `0x04 | statement | signature:48 | hint:48`. The hint may be left out, and is below rule version 4.
//   - status. From, to: any. Layout: `0x05 | status`.
//   - query. From, to: any, any. Layout: `0x06 | nonce:32 | epoch:u64 | giving_up:flag`. The epoch is that of the asker's next
//     block. The flag says that the asker has waited in vain for a pledged block.
//   - answer. From, to: any, the asker. Layout: `0x07 | nonce:32 | status | switch:anchor? | starting:flag | signature:64`.
//   - answer with a bucket. From, to: gateway, the asker. Layout: `0x70`, an answer's fields, and `reading:u8`. That is 1 if the
//     gateway has yet to read its bucket, 2 if the status covers the bucket's tail, and 3 if that bucket is also outside.
//   - answer with a name. From, to: gateway, the asker. Layout: `0x77`, the fields of `0x70`, and `bucket_name:32`. The same answer
//     follows as `0x70`, for earlier releases.
//   - accusation. From, to: any. Layout: `0x08 | evidence`.
//   - proof. From, to: producer, all; teller, signers. Layout: `0x09 | proof`: a new pledge, lock or signature certificate. Under a
//     window, listed gateways get no lock certificate.
//   - complaint. From, to: listed gateway, signers and standing producers, and under a window the acting one. Layout: `0x0a | its height:u64 | waited_ms:u32`.
//   - abstention. From, to: signer that lost its votes, the asker. Layout: `0x0b | nonce:32 | status | switch:anchor?`, in
//     place of an answer.
//   - hush. From, to: signer, teller. Layout: `0x7c | turn`. For 2 s of that turn, the teller sends it no pledge or lock
//     certificate, unless the turn is failing.
//   - probe. From, to: signer or listed gateway, signers; signer, a winner or the next in the ring. Layout: `0x6f | serial:u32 | reply:flag`. Only with a window.
//   - clock. From, to: signer, signers and producers. Layout: `0x5c | time_ms:u64 | reply:flag`.
//
//	status = tip:anchor | mandate? | pledged:proof? | decided:proof? | offer? | refusing:flag | reply:flag
//	offer  = statement | signature:64          the last proposal that the sender saw
//
// A proposal's signature covers neither `chunks`, the length of a new block's stream, nor `pledged`, the certificate of a
// block that is proposed again. So it counts only from the producer itself, and from anyone else only as evidence.
//
// # Bounds: the rules
//
//   - Queue for the rules. From: Anyone. Time: A member's message waits behind at most 8 of each other member's, and
//     under a window 64 of the acting producer's. Strangers get one event in 64, and any spare time.
//     Memory: 1,024 messages of members, and one of a stranger.
//   - `0x01` heartbeat. From: Counts from the acting producer. Time: No check. The node sends: A status, if the turns
//     differ.
//   - `0x02` ready. From: Signers, to a producer. Time: One pairing for a quorum. A forgery among them is found by halving.
//     Memory: 4 for each signer. The node sends: A status, if the turn is past.
//   - `0x03` proposal. From: Counts from the acting producer. Time: One signature, and a pairing for each certificate that
//     is news. Then one block is checked for each turn and height. Memory: One for each height of two windows and one more; 64
//     offers; the blocks of one window, with no more transfers than two full ones. The node sends: Votes.
//   - `0x04` vote. From: Signers. Time: One pairing for a quorum. A forger is found by halving, goes unheard for 4 to 64 s,
//     and is then checked alone. Memory: One for each signer, step and height, for those heights of one turn, and the
//     locks of the turn before. The node sends: A status, if it is for another block.
//   - `0x05` status, `0x09` proof. From: Anyone. Time: A pairing for each certificate that is news. After a false one the
//     sender goes unheard for 4 to 64 s; one that is no signer, only until it connects again. Memory: The height that the
//     peer claims. Of the blocks that pledge certificates name, the latest are fetched: three more than the window. A node
//     that leads or is starting also fetches each signer's lock. The node sends: One status; a reply gets no reply.
//   - A tip in a status. From: Anyone. Time: One that is more than 8 blocks old is looked up away from the rules, 50 a
//     second. Rival tips cost a pairing each, 32 a second. Memory: 16 old tips, and 8 rival ones; the rest are dropped.
//   - `0x06` query. From: Anyone. Time: One signature. The node sends: One answer, or an abstention.
//   - `0x07` answer. From: Counts from signers. Time: As a status. While a node is coming back, a pairing for each signer in
//     4 s. Memory: One for each signer; at a signer that has lost its votes, one for each peer.
//   - `0x70`, `0x77` answer with a bucket. As an answer. A listed gateway counts three times at most: before it has read its bucket,
//     after, and once that can stand in.
//   - `0x0b` abstention. From: Counts from signers, once each, while a node is coming back. Time: As an answer. Memory: One
//     flag for each signer.
//   - `0x08` accusation. From: Anyone. Time: Two pairings each: 8 at once, and then 4 a second, signers' first. Memory:
//     4,096 kept, half of them for signers and standing producers; 1,024 waiting. The node sends: Passed on once; then one
//     piece to 2 peers in each beat.
//   - `0x0a` complaint. From: Counts from listed gateways. Time: No check. Memory: One for each listed gateway.
//   - `0x7c` hush. From: Counts from signers. Time: No check. Memory: A time for each signer.
//   - `0x6f` probe. From: Counts from signers and listed gateways. Time: No check. Memory: Who has answered the node's last 8. The
//     node sends: One reply of the same size; a reply gets no reply.
//   - `0x5c` clock. From: Counts from signers. Time: No check. Memory: One for each signer. The node sends: One clock; a reply
//     gets no reply.
