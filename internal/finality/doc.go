// Package finality lets the base chain decide which signed chain is the true one. It says what is anchored, what
// is final, which blocks may be committed, and when a node must halt. docs/protocol/finality.md has the reasons.
//
// # The idea
//
// An anchor is a block's height, hash and certificate, posted on the base chain. The [Tracker] reads anchors in
// the base chain's order. An anchor is valid if the signers in office after the last valid anchor certified it,
// and its block descends from that anchor's with no switch of signers or settings between them. A block is final
// once a valid anchor that covers it is six base blocks deep.
//
// For example, base block 100 anchors block 5,000. Later a thief gets the signers' keys, signs another block 5,000
// and a child of it, and anchors the child in base block 200. Its certificate is good. But its parent is not the
// block that base block 100 anchored, so the anchor is invalid, and even a brand-new node keeps to the true chain.
//
// # Why it is hard
//
// An anchor names only a hash. To see where its block descends from, the tracker needs the heads below it, or a
// [Link] that stands in for them. A new node lacks those, a healthy node may lack them for a moment, and a forger
// can withhold them. So a verdict may have to wait, and the tracker must tell "I am behind" from "somebody lied".
//
// The package talks to no peer and commits no block. Each [View] lists the heads that are wanted, and whoever
// fetches them calls [Tracker.Show].
//
// # Invariants
//
//   - Anchors are judged strictly in base order. One that cannot be judged yet holds up all later ones, so which
//     anchors are valid does not depend on when their heads arrived.
//   - No block is admitted that contradicts a valid anchor, or before the base chain has been read.
//   - The final height is on disk before it is published, and never falls, even in a reorg.
//   - Only a quorum's certificate can halt a node. A peer's claim, a junk anchor or a damaged disk cannot.
//
// # Where to look
//
//   - rules.go judges one anchor after another. Start at judge. Like the next three files, it touches no clock or
//     socket.
//   - places.go says which of a base block's anchors are judged at all.
//   - ancestry.go follows an anchored block's parents down to our chain.
//   - shortcut.go judges an old anchor by a link instead.
//   - tracker.go runs those rules against the clock and the disk, and publishes the View of view.go.
//   - poster.go is the producer's side, which posts anchors.
package finality
