package peer

// Layouts are in the notation of docs/reference/formats.md. The limits in docs/reference/bounds.md apply to every bound
// below.
//
// # Links between peers
//
// A link is three TCP connections from one dialler, one for each lane: 0 votes, 1 bulk, 2 calls. Each begins:
//
//  1. The dialler sends `key:32 | pass:16` in the clear. The pass is the first 16 bytes of `HMAC-SHA-256(secret, label | key)`,
//     where `secret` is X25519 between the two node keys, and `label` is `quillway/5/` and the chain id in hex. It only lets a
//     member skip the non-members' queue.
//  2. TLS 1.3 with X25519. Each side shows a self-signed certificate for its ed25519 node key, which must be the key expected.
//     Its common name is a URL query, with the node's `release` and the `oldest` version that it speaks. The ALPN names are
//     `quillway/N/` and the chain id in hex, for every N from the node's newest version down to 1. If the agreed version is
//     below either side's oldest, both hang up.
//  3. The dialler sends `lane:u8 | attempt:u64`. The attempt is random, and the same on all three.
//
// Then, on the votes connection, the side with the higher key sends `incarnation:8`, drawn at random when it started. The
// side with the lower key accepts the link by sending its own, or closes it. After that come messages:
//
//	message = kind:u8 | call:u32 | length:u32 | body
//
//   - 1 frame. Lane: votes, bulk. Body: A frame, never empty. Its first byte says what it is. At most: 512 KiB, 2 MiB.
//   - 2 ping, 3 pong. Lane: any. Body: `clock:u64 | echo:u64`, in nanoseconds. The echo is the last clock heard plus the
//     time since, or 0. At most: 16 bytes.
//   - 4 request. Lane: calls. Body: `max_reply:u32 | request`. The caller picks `call`; it is 0 in frames and pings. At most: 4
//     bytes and 1 KiB.
//   - 5 reply, 6 refusal. Lane: calls. Body: The answer to that call, or the text of an error. At most: The call's
//     `max_reply`, and 6 MiB; 1 KiB.
//   - 7 cancel. Lane: calls. Body: None. The caller has given that call up, so its answer is dropped unless it has begun.
//   - 8 probe, 9 echo. Lane: bulk, votes. Body: None. A probe is answered by an echo with the same `call`.
//
// A ping is answered on its own lane. A node that keeps getting bytes on a lane on which it has sent nothing for 2 s sends a
// pong unasked, because the peer's ping may be queued behind those bytes. A lane that stays silent for 3 s after a ping ends
// the link. While another lane is heard, it has 15 round trips more, up to 15 s, since it may only be losing packets.
//
// A peer whose reply would be longer than `max_reply` sends a refusal instead. Anything else ends the link.
//
// # Address records
//
// The mesh answers one call itself, 0x7e. A node makes it to give a member its own record, and to ask for those of the
// members with which it has no link.
//
//	record  = key:32 | sequence:u64 | advertised:bool | address:string | signature:64
//	request = 0x7e | optional record | list of key:32
//	reply   = the caller's IP address:bytes | list of record, for those keys and the caller's
//	book    = list of record, by key; it is the file data/address-book, and the object `addresses` in a bucket
//
// The node key signs `"quillway/address/v1" | chain_id | record`, without the signature. The higher sequence wins, and then the
// higher signature. A record that is not advertised goes only to members. A private network refuses the call to strangers.
//
// # Bounds: links
//
//   - Connection. From: Anyone. Time: 30 handshakes a second for each member; 600 for all strangers, and 150 for one
//     address. Each ends within 6 s. Members whose last one ran out of time are dialled 4 at a time. Memory: 1,024 that are
//     not yet links, with 8 KiB read from each. The oldest makes way. The node sends: A handshake.
//   - Link. From: Anyone. Time: One with a silent lane is dropped within 20 s, or 5 s if that lane is in use; up to 15 s
//     later while another lane is heard. Memory: One for each member; 256 for all strangers, former members included, where
//     the most crowded address makes way. The node sends: A status, the proposal and up to three votes.
//   - Frame that is being read. From: Anyone. Memory: One for each lane of a link: 512 KiB and 2 MiB. A stranger's buffer
//     grows only as its bytes come.
//   - Ping, probe. From: Anyone. Memory: The last 8 round trips of each lane. The node sends: A pong or an echo, 64 a second.
//   - Request. From: Anyone. Time: Served for at most a minute; for all strangers, 2 at a time. Memory: 16 for each link, of
//     1 KiB each. The node sends: The caller's `max_reply`, and at most 6 MiB, in the bandwidth that frames leave.
//   - Reply, refusal. From: The peer that was called. Time: Until its caller gives up. Memory: The call's `max_reply`, in a
//     buffer that ends with the call, finished or not; 8 calls for each link.
//   - Queues for sending. From: Anyone, by not reading. Time: A write that takes 21 s ends the link. Memory: For each link 4
//     MiB of votes, 32 of bulk and 49 of replies. For all strangers 256 MiB, and for all members' replies 512: the largest
//     holder loses its link.
//   - Address record. From: A member that this node dials, or whoever answers for it. Time: 8 calls a second for each link,
//     with one signature each; 25 signatures for each answer. Memory: One for each member, and 2,048 in all, of 237 bytes
//     at most. The node sends: Up to 4 questions a second while members have no link. It dials a member's record once in
//     15 s, after a burst of 6, and once a second where that member has proved its key.
