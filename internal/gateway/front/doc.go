package front

// # Bounds: a gateway's clients
//
// Anyone can send all of these. A client is an address, an IPv6 /56 or a partner's key. A slot is the right to run: there
// are a few for each core, and a client is charged for as long as it holds one.
//
//   - Connection. Time: 5 s for its first request's headers; then it may be idle for 2 minutes. Memory: 32 KiB each, for
//     65,536, or 20,000 behind a proxy. One whose buffers or tables have grown counts as more, and so does what the kernel
//     keeps behind an HTTP/1.1 wait. Bytes that the gateway sends: 64 KiB unsent in the kernel; the rest is charged as a
//     reply.
//   - TLS handshake. Time: Half of the cores, in a queue of their own. A client with over 32 waiting loses those that are
//     500 ms old. Memory: 16 KiB read. Bytes that the gateway sends: The certificate chain.
//   - Bytes read, and HTTP/2 frames. Time: A slot, for 5 ms at a time. Memory: 96 KiB of headers, in 128 fields; 500
//     streams, and 8 beyond those read for a client that is 250 ms behind. Bytes that the gateway sends: One frame for each
//     ping or setting.
//   - Body. Time: 15 s to arrive. Memory: 16 KiB; 11 MiB for a batch; 1 MiB for a switch. All that requests hold shares 256
//     MiB.
//   - Submission. Time: In proportion to its transfers, in any order: 8,192 at most, and others get a turn after each 1,024.
//     The dearest is one signature checked alone. Memory: 448 bytes for each transfer. Bytes that the gateway sends: A
//     result for each.
//   - A proof in the reply to a submission. Time: No disk and no hashing for the transfers, whose block must be in memory. A
//     block's tree is built once, for all who ask. Memory: 64 bytes for each transfer of a block in memory, and the reply. A
//     proof that the client has no room for is left out. Bytes that the gateway sends: The transfers with their paths, 64
//     headers at most, and the changes of signers that the client does not know.
//   - Queues for slots. Time: A client with over 32 requests waiting is refused those that are 500 ms old. While the gateway
//     is behind the chain, new work keeps an eighth of its slots' time. Memory: Charged with the request.
//   - Wait. Time: 10 minutes. Each block costs one look-up for each transfer that is still open. Memory: 1.6 KB, and 448
//     bytes for each further transfer. Those that were cut short share 32 MiB more. Bytes that the gateway sends: One reply.
//   - Read with no token, or `not_found`. Time: Up to 3.5 s without a slot, while the signers are asked. All waiting reads
//     share one round of questions, at most every 20 ms. Memory: The request. Bytes that the gateway sends: At most about
//     2,000 small calls a second to the signers, for all clients together.
//   - Event stream. Time: 5 ms or 64 KiB at a time. Memory: 1,000 accounts. It queues no events, and reads the chain at its
//     client's pace. Bytes that the gateway sends: What its client takes.
//   - Read. Time: A slot. A page has at most 1,000 rows, or 4,096 receipts, or 100 bids for each base block. A whole proof
//     also has each change of signers, 83 KB with 200 of them, which only 70% of weight can add to. Memory: The reply, until
//     it is taken, or its connection has taken nothing for 30 s. A list of blocks is charged 6 KiB for each before it is
//     read. Bytes that the gateway sends: A page, or one block.
//
// # Who gives way
//
// A gateway is shared between clients. A client is an address, an IPv6 /56, or a partner that sends `Authorization: Bearer
// KEY`. The operator may give a larger share to a partner, and to each address of a mobile carrier. One client may use all of a gateway until others need it, and then the one that has most gives way:
//
//   - Time on the processor and the disk. Bound: A few requests a core at once. Checks (`/v1/status` and the probes),
//     submissions, reads, replies, streams and TLS handshakes each have their own. When it is full: The client that has
//     taken least goes next. One with over 32 requests queued gets `overloaded` for those that have waited 500 ms; bodies
//     from 256 KiB are counted apart from smaller ones. Each forged signature counts as 1 ms, and each unfinished handshake
//     as 50 ms. A handshake that is refused has its connection closed.
//   - Memory: bodies, waits, streams, replies that are not being taken. Bound: 256 MiB, or 512 bytes for each transfer that the outbox may hold
//     if that is more. The first is about 150,000 waits, or 170,000
//     streams. When it is full: The client loses its largest first, or else its oldest. While streams, long waits and waits
//     for unknown ids hold over half, they give way first, except to a client that holds over 32 MiB besides. A wait is
//     answered early with the present status, unless 32 MiB of waits are due such an answer already; a stream or a half-sent
//     reply is ended; anything else gets `overloaded`.
//   - Connections. Bound: 65,536, or 20,000 behind a proxy, or the limit on open files. One that takes more than 32 KiB
//     counts as more than one. When it is full: The client's idlest is closed. While over half have yet to make a request,
//     those go first.
//   - The link. Bound: 90% of what it has delivered, once over a quarter of the clients and of the bytes are acknowledged late.
//     When it is full: Reads wait, down to an eighth of the link, and the client that has read least goes next. Behind 250 ms of
//     them, a client that has one queued already gets `overloaded`.
//   - Pending transfers. Bound: 524,288; while blocks are full or stalled, about three blocks' worth. When it is full: The
//     client gets `overloaded` for each, or, while blocks are full, for a whole batch whose first transfer is refused. One
//     with under 16 pending is refused only at the first bound.
//
// Credit. When a client sends more than the gateway can read or begin to serve, the gateway lowers
// `SETTINGS_MAX_CONCURRENT_STREAMS` on that client's HTTP/2 connections, to eight more than the requests that it has read.
// It raises the limit again as it catches up, and within a second if the client sends nothing. Keep the excess in one queue,
// oldest first, and start a request's timeout only when it is sent. More connections do not help, because they begin with a
// limit of eight too. A client that ignores the limit, or speaks HTTP/1.1, is held back by TCP, and may then hear nothing in
// time.
//
// What goes first. A gateway that is more than 200 ms behind the chain gives new requests less time, down to an eighth,
// until it has caught up. A client's new requests give way in the same manner to the replies that the gateway owes that
// client.
//
// The replies that one block owes one client on one HTTP/2 connection share a turn of up to 1 ms, and a write.
//
// A proven read is answered as it is read, unless its connection was read 400 ms late, over 500 reads are queued, or the link is
// full. Then it queues too, and shares its turn and write with the connection's others. A connection with four reads queued is read apart from the others, with slots of its own.
//
// A client has 5 s for its headers, of at most 96 KiB and 128 fields, 15 s for its body, and 30 s to take more of a reply.
// Time that the gateway keeps it waiting does not count towards the 5 s. TLS uses X25519MLKEM768, X25519 or P-256. An HTTP/2
// connection carries 500 requests at once. A stream follows at most 1,000 accounts. Over HTTP/1.1 a refused body is still
// read, and thrown away, so that a client that is still sending hears the refusal.
