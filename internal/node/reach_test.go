package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/ledger"
	"github.com/tallyport/quillway/ledger/ledgertest"
)

func TestAGatewayIsCutOffOnlyIfTheChainCanGoOnWithoutIt(t *testing.T) {
	signers := ledgertest.NewSigners(0, 30, 1, 39, 30)
	tip, helper, now := &ledger.Tip{Genesis: signers.Genesis(), Signers: signers.Set}, ledger.Key{'g'}, time.Now()
	for name, c := range map[string]struct {
		contact         contact
		answering       int // the first so many signers
		inTouch, helped bool
		backlog         time.Duration
		cutOff          bool
	}{
		"it reaches nobody":                 {cutOff: true},
		"the rest are a quorum":             {answering: 1, cutOff: true},
		"the rest are not":                  {answering: 2},
		"nobody has a producer":             {answering: 4},
		"liars claim a producer":            {answering: 2, inTouch: true, backlog: time.Minute},
		"only it lacks the producer":        {answering: 4, inTouch: true, backlog: time.Minute, cutOff: true},
		"its transfers get in all the same": {answering: 4, inTouch: true},
		"it is only slow to commit":         {answering: 4, inTouch: true, backlog: time.Minute, contact: contact{heartbeatAt: now.Add(time.Hour)}},
		"another gateway brings it blocks":  {helped: true, contact: contact{blockAt: now.Add(time.Hour)}},
		"another gateway only says so":      {helped: true, cutOff: true},
	} {
		s := survey{ticks: ticksToJudge + 1, reports: map[ledger.Key]probed{}}
		for _, signer := range signers.Set.Signers[:c.answering] {
			s.reports[signer.Key] = probed{reachReport: reachReport{inTouch: c.inTouch}, at: now.Add(time.Hour)}
		}
		s.reports[helper] = probed{reachReport: reachReport{forwards: c.helped}, at: now.Add(time.Hour)}
		detour, cutOff := s.judge(tip, c.contact, c.backlog)
		require.Equal(t, c.cutOff, cutOff, name)
		require.Equal(t, c.helped, detour == helper, name)
	}
}
