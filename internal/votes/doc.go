// Package votes keeps a node's own votes on disk, in the vote journal. It owns one question: can this node be sure
// of everything that it has voted for? What a record says is the business of package tenure.
//
// A node can fetch all its other data again from its peers. It cannot fetch its votes, because a vote may have
// reached only a liar, who keeps it for later. And a signer that forgets a vote may contradict it. For example, it
// locks on block X, is restored from yesterday's backup, and pledges for block Y at the same height. It has then
// done just what a lying signer would.
//
// So an old journal is worse than none. [Open] returns either the last record that was saved or [ErrLost],
// whenever the disk gives any sign that something newer may have existed. A signer that gets ErrLost sits out
// until the others have signed a block without it. Only a whole disk that is rolled back gives no such sign.
//
// The folder holds two files, both in the format of package register. The journal has the last vote of each step.
// The other file belongs to package guard, which makes the signatures that confirm blocks.
package votes
