// Package catchup fetches from peers what a node lacks, and serves them what they lack: heads, blocks, snapshots,
// and whatever the disk has damaged. It knows nothing of turns or votes.
//
// # The idea
//
// A node that is a few blocks behind fetches those blocks and executes them. For one that is far behind, that
// would take too long. Say that its tip is block 100 and the chain is at 90,000. It fetches only heads, which are
// blocks without their transfers, up to a height at which its peers have a snapshot of the accounts, such as
// 89,900. It fetches that snapshot, and then executes the last hundred blocks.
//
// It believes no peer. Heads are checked against certificates and put to the tracker of package finality.
// Transfers are checked against heads, and pieces of a snapshot against a signed root. So a peer can waste time
// but cannot mislead. To bound the time, data comes in small parts that can be checked alone, and a second peer is
// asked as soon as the first is overdue.
//
// The package commits to the chain itself, and only what the tracker admits.
//
// # Where to look
//
//   - syncer.go decides what to fetch next.
//   - ask.go gets one question answered, by peers that selector.go draws.
//   - heads.go, headerrange.go and shortcut.go fetch heads; blocks.go and runs.go blocks; snapshot.go the
//     accounts.
//   - restore.go and gap.go fetch parts of old blocks that the disk has damaged or the node has skipped.
//   - server.go answers peers, and custody.go tells signers when they may drop a block.
package catchup
