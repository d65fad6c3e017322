package tenure

import (
	"cmp"
	"slices"

	"github.com/tallyport/quillway/ledger"
)

// A gateway's bucket does not go back with its disk, and has each block within a second or two. So it is one more witness in a
// cold start: the gateway answers for it, and names the newest block of its tail as if that were its own tip.

// Bucket is what a gateway knows of its own.
type Bucket struct {
	Unread  bool          // it has one, and has yet to list it
	Newest  ledger.Anchor // in its tail, unchecked; zero if it has no tail
	Reached uint64        // the height that its writer is known to have had; a segment, or a damaged object's name, may show one beyond the tail
	Stopped bool          // its tail takes no more blocks, and so is no witness of the last ones
	Outside bool          // it is S3, or a folder on another device than the gateway's data
	Name    ledger.Hash   // as it was last read, perhaps before this start; zero if it never was
}

// A Reading is what an answer says of the sender's bucket.
type Reading uint8

// The readings.
const (
	NoTail      Reading = iota // the sender has no bucket, or has found no tail in it
	Unread                     // the answer is for its disk alone, and a later one will be for both
	Read                       // the answer covers the tail too
	ReadOutside                // likewise, and the bucket is Outside
)

// A checkedTail spares a gateway a pairing in every step.
type checkedTail struct {
	hash  ledger.Hash
	epoch uint64
	valid bool
}

// readBucket returns what this node can say of its bucket, and the newest block there if that is above the tip.
//
// A certificate that the present signers did not make is damaged, or lies beyond a switch that the gateway has forgotten. To
// name it would void the whole answer, and to leave it out would hide it. So the bucket is Unread until the chain has caught up.
// The same goes for a bucket that shows a later block than it has a certificate for.
func (m *Machine) readBucket() (Reading, *ledger.Anchor) {
	if m.bucket == nil {
		return NoTail, nil
	}
	b, reading := m.bucket(), Read
	if b.Stopped {
		reading = NoTail
	} else if b.Outside {
		reading = ReadOutside
	}
	switch {
	case b.Unread, b.Reached > max(b.Newest.Height, m.tip.Height):
	case b.Newest.Height == 0:
		return NoTail, nil
	case b.Newest.Height <= m.tip.Height:
		return reading, nil
	case m.isCertified(b.Newest):
		return reading, &b.Newest
	}
	if m.recovery.phase == Active { // it has had its witnesses, so its disk lacks nothing
		return NoTail, nil
	}
	return Unread, nil
}

func (m *Machine) isCertified(newest ledger.Anchor) bool {
	if m.tail.hash != newest.Hash || m.tail.epoch != m.epoch() {
		m.tail = checkedTail{newest.Hash, m.epoch(), m.certified(ledger.Signing(newest.Height, newest.Hash), newest.Certificate)}
	}
	return m.tail.valid
}

// heedOwnBucket keeps a gateway on an old disk from answering clients until it has what its bucket has.
func (m *Machine) heedOwnBucket() {
	if _, newest := m.readBucket(); newest != nil {
		m.recovery.height = max(m.recovery.height, newest.Height)
	}
}

// sendAnswer adds the bucket's name, and its reading. Each takes a frame that some earlier release ignores, so the answer goes
// again without it. An Unread one does not go in the oldest frame, and such a node waits for the bucket as it would for the gateway.
func (m *Machine) sendAnswer(to ledger.Key, answer Answer, reading Reading) {
	if reading != NoTail {
		withReading := answer
		withReading.Bucket = reading
		if name := m.bucket().Name; name != (ledger.Hash{}) {
			withName := withReading
			withName.BucketName = &name
			m.sendTo(to, &withName)
		}
		m.sendTo(to, &withReading)
	}
	if reading == NoTail || reading != Unread && !m.tip.Settings.Has(ledger.StandIns) {
		m.sendTo(to, &answer)
	}
}

// withReading returns those of some gateways that have answered with one of some readings.
func (m *Machine) withReading(gateways ledger.Members, readings ...Reading) []ledger.Key {
	return slices.DeleteFunc(gateways.Keys(), func(key ledger.Key) bool {
		reading := NoTail
		if key == m.self {
			reading, _ = m.readBucket()
		} else if a := m.recovery.answered[key]; a != nil {
			reading = a.Bucket
		}
		return !slices.Contains(readings, reading)
	})
}

// countBuckets returns how many separate buckets some gateways have. One that has not named its bucket counts as having its own.
func (m *Machine) countBuckets(gateways []ledger.Key) int {
	buckets := map[ledger.Hash]bool{}
	for _, key := range gateways {
		var name ledger.Hash
		if a := m.recovery.answered[key]; key == m.self && m.bucket != nil {
			name = m.bucket().Name
		} else if a != nil && a.BucketName != nil {
			name = *a.BucketName
		}
		buckets[cmp.Or(name, ledger.Hash(key))] = true
	}
	return len(buckets)
}

// unreadBuckets lists the gateways for whose buckets a cold start waits. One dead bucket must not stop blocks, so once half
// of them have been read, the rest get only Timing.Buckets. A block that has reached more than half is then still found.
func (m *Machine) unreadBuckets() []ledger.Key {
	gateways, r := m.tip.Settings.Gateways, &m.recovery
	unread, read := m.withReading(gateways, Unread), m.withReading(gateways, Read, ReadOutside)
	isHalfRead := 2*m.countBuckets(read) >= m.countBuckets(slices.Concat(read, unread))
	if isHalfRead && !r.quorumAt.IsZero() && m.now.Sub(latest(r.quorumAt, r.unreadAt)) >= m.timing.Buckets {
		return nil
	}
	return unread
}

// hasStandIns reports whether buckets take the place of the members that are missing, as the signers may choose. More than half
// of the keepers' buckets must have been read, and be such as would not go back with their disks. So a block survives if a member that has
// answered remembers it, or if it has reached half of the keepers' buckets.
//
// A signer whose lost votes were accepted takes no stand-ins, since it is known that disks have gone back.
func (m *Machine) hasStandIns() bool {
	if m.recovery.quorumAt.IsZero() || m.record.Accepted || !m.tip.Settings.StandIns() {
		return false
	}
	keepers := m.tip.Settings.Keepers()
	return 2*m.countBuckets(m.withReading(keepers, ReadOutside)) > m.countBuckets(keepers.Keys())
}

// mayYetStandIn reports whether to ask a keeper again that has answered. Its bucket may since have been mounted, mended or moved.
func (m *Machine) mayYetStandIn(peer ledger.Key, answered *Answer) bool {
	return answered.Bucket != ReadOutside && m.lacksWitness() && m.tip.Settings.StandIns() && m.tip.Settings.Keepers().Has(peer)
}
