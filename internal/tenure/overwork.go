package tenure

import "github.com/tallyport/quillway/ledger"

// Where signers cannot check all that wallets send, gateways complain of every producer, and each hand-off wastes some of
// the signers' time. credit.go does not see that overload, since late blocks accuse nobody. But a signer can see it for
// itself. A hostile producer could overwork it with transfers of its own, so it first tries the whole ring. The signers that hold
// blocks up are then enough to hold hand-offs back. They also give each block twice the slack.

// noteOverwork follows a complaint that the acting producer must answer for. It notes that producer if several gateways
// complain, though this node needs over half of an interval to check its block.
func (m *Machine) noteOverwork() {
	c := &m.complaints
	var count uint32
	if p := m.next.proposal; m.tip.Turn == m.mandate.Turn {
		count = m.tip.Count
	} else if p != nil && m.mandate.Turn == m.watch.began {
		count = p.Head.Count
	}
	gateways := 0
	for _, r := range c.credit {
		if r.height == m.tip.Height && m.now.Sub(r.heardAt) <= pauseBeats*m.timing.Heartbeat {
			gateways++
		}
	}
	producer := m.mandate.Producer().Key
	if c.speed > 0 && float64(count) > float64(c.speed)*m.tip.BlockInterval().Seconds()/2 && gateways > 1 && m.tip.Settings.Standing.Has(producer) {
		c.overworkedBy[producer] = true
	}
}

// isOverworked reports whether that has happened under every standing producer, in one spell of complaints.
func (m *Machine) isOverworked() bool {
	return m.everyStanding(func(p ledger.Key) bool { return m.complaints.overworkedBy[p] })
}
