package chain

// Layouts are in the notation of docs/reference/formats.md.
//
// # A node's chain folder
//
//   - `heads/N.log`. Heads with their certificates, for the 1,024 heights from `N`. See oldheads.go for which are dropped.
//   - `hashes/N.log`. The hashes of the blocks below the first head, for the 64 tiles from `N`. See hashes.go.
//   - `bodies/N.log`. Whole blocks for the 32 heights from `N`, including any that were held and never signed.
//   - `heads/N.log.unsynced`, `bodies/N.log.unsynced`. Nothing. It marks an older file whose last write may not be saved,
//     which the next start writes again.
//   - `heads/N.log.S-L.unread`, `bodies/N.log.S-L.unread`. A file as it was when some of it could not be read, or read as
//     damaged, and a copy took its place. The node reads it for whatever the copy lacks below height `L`, in case the
//     failure passes. `S` counts such files from 1. The node's log names each. They are deleted with `N.log`. Delete one
//     yourself only once the node has fetched its blocks again.
//   - `heads.converted`, `bodies.converted`. Nothing. It says that the folder has no file of an earlier version left.
//     Without it, a start refuses a file that it cannot read.
//   - `released.H`. Nothing. It says that a signer has dropped the bodies below height `H`, which the keepers have. It fetches
//     any other that it lacks. Without this file it counts none as dropped, until its peers say how far they are archived.
//   - `snapshots/H.accounts`. The balances and nonces at height `H`. There are at most two, counting one that is being
//     written, and a third while one that could not be read is above the tip.
//   - `snapshots/H.keys`. Its accounts' keys, end to end, and perhaps later ones. Usually both snapshots' are one file,
//     with two hard links.
//   - `snapshots/H.parity`. What mends the keys of any one piece. A snapshot loads without it.
//   - `snapshots/fetching.*`. What has been fetched of peers' snapshots, at any heights. It is checked before it is used.
//   - `snapshots/H.checkpoint`. What a start at `H` needs to know of earlier heads. It can be rebuilt from them.
//
//	frame      = "QWL2" | height:u64 | block hash:32 | length:u32 | CRC-32C of data:u32 | mask:16
//	             | CRC-32C of those 68 bytes:u32 | data, masked
//	checkpoint = chain_id:32 | first height whose body is kept:u64 | head and certificate | signer set and settings for H+1
//	             | 0, or 1 and the last mandate | peaks | upper | switches | first head:u64 | edge | SHA-256 of all that:32
//
// A log is a run of frames. A reader skips a frame whose data is damaged, and after a damaged frame header searches for the
// next whole frame. Of several good frames for one block, the last counts. A block is committed once its head is in `heads`;
// its body was synced before that.
//
// The mask keeps that search from finding a frame that somebody wrote into a memo or an address. It is drawn at random for
// each frame, so nobody can choose the bytes that reach the disk. Data is masked with AES-128 in counter mode, with the mask
// as the key and a counter that starts at 0. This hides nothing from whoever reads the file.
//
// Earlier versions wrote `"QWL1"` frames, with no mask. A node converts those files when it starts, one at a time. If one is
// put back later, as from a backup, the node converts it when it first needs it. It refuses a file that has frames after a
// damaged header, and leaves that file whole, since it cannot tell which of them are true. The error names the file: move it
// out of its folder, and the node fetches its blocks from peers.
// Before it converts anything, the node labels `data` as format 2, which earlier versions refuse. A file that has
// other damage stays beside its converted copy as an `.unread` file, in case it was only misread. There is no way back:
// nothing converts the files again.
//
// The checkpoint's `peaks`, `upper`, `switches` and `edge` are lists, each a `u32` count and then its items. `peaks` are the
// roots of the complete subtrees of the history of blocks 0 to `H`, largest first; `upper` is every complete node over 1,024
// blocks or more, in the order in which they were completed; `switches` are `height:u64 | hash:32 | changes the
// signers:flag` for each switch block. A node that took the shortcut has no heads below `first head` but the switch blocks;
// `edge` is the peaks of the blocks below it, and `upper` has zeros for the nodes that lie wholly among them. Otherwise
// `first head` is 0.
//
// # The heights that a node keeps
//
//   - First head (Chain.FirstHead). The node has every head from here on. A node that started far behind skipped the
//     older ones, and one that has run for long has dropped them.
//   - First body (Chain.FirstBody). The node means to have every block's transfers from here on. Older ones were
//     dropped, or skipped by a snapshot.
//   - Released (Chain.Release). Others have the bodies below this, so the node may drop them: a gateway's bucket has
//     them, or every keeper has vouched for them to a signer.
//   - Snapshots (Chain.Snapshots). The accounts are saved at two heights. A restart replays the blocks after the newer.
//   - Final (View.FinalHeight). An anchor six base blocks deep covers it. It is on disk before it is shown, and never
//     falls.
//   - Anchored (View.AnchoredHeight). The last valid anchor on the heaviest fork covers it. A reorg may lower it.
//   - Signed tip (Chain.Tip). The newest block with signatures of 70% of weight. Transfers up to here are confirmed. It
//     never falls.
//   - Held (Chain.Held). Valid blocks on disk, up to a window above the tip, on which signers vote. They may have rivals.
//
// A body is dropped only once it is final, at or below the older snapshot, and, at a node that keeps bodies for others,
// released. Those three come in any order. A signer that is short of room goes by the newer snapshot.
//
// A node that is behind also has heights above its tip:
//
//   - Last head (Chain.LastHead). Heads have been fetched up to here, on the way to a snapshot.
//   - Skipped (View.Skipped). An anchor here was judged without the heads below it.
//   - Goal (View.Goal). The last valid anchor, whether or not the node has reached it.
//   - Needed (View.Needed). What the anchors say that the node must reach before it votes or answers.
//   - Target (tenure.State.Target). The highest of Needed, of what the signers answered when the node started, and of
//     the node's own saved votes. At this height it has caught up.
