package node

import (
	"bytes"
	"slices"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/tallyport/quillway/ledger"
)

const newestRules = "newest_rules"

// oldAndNew plays a test twice in simulated time: under the earlier rules that it or its fixture names, and under the newest.
func oldAndNew(t *testing.T, test func(*testing.T)) {
	t.Helper()
	eachAge(t, func(t *testing.T) { synctest.Test(t, test) })
}

// eachAge is oldAndNew for a test that starts simulated time itself.
func eachAge(t *testing.T, test func(*testing.T)) {
	t.Helper()
	t.Run("earlier_rules", test)
	t.Run(newestRules, test)
}

// orNewest returns the version that is named, except in the second half of oldAndNew.
func orNewest(t testing.TB, ruleVersion uint32) uint32 {
	if strings.Contains(t.Name(), "/"+newestRules) {
		return ledger.NewestRuleVersion
	}
	return ruleVersion
}

// announceIn makes a genesis the notice of some members, if its rules need one.
func announceIn(g *ledger.Genesis, keys ...ledger.Key) {
	if s := &g.Settings; s.Has(ledger.Notices) {
		additions := s.Additions()
		additions.Joining = append(additions.Joining, keys...)
		slices.SortFunc(additions.Joining, func(a, b ledger.Key) int { return bytes.Compare(a[:], b[:]) })
		additions.Joining = slices.Compact(additions.Joining)
		s.More = additions.More()
	}
}

// announce is announceIn for a cluster that has yet to start.
func (c *cluster) announce(keys ...ledger.Key) {
	announceIn(c.genesis, keys...)
	c.excuseAnnounced()
}

// excuseAnnounced lets the signers found the network without those whom its genesis announces.
func (c *cluster) excuseAnnounced() {
	if len(c.genesis.Settings.Additions().Joining) > 0 {
		excuseMissing(c.signers...)
	}
}

// announceSigners is announce for the newcomers of some sets.
func (c *cluster) announceSigners(sets ...*ledger.SignerSet) {
	for _, set := range sets {
		for _, signer := range set.Signers {
			if _, isOld := c.keys.Set.Index(signer.Key); !isOld {
				c.announce(signer.Key)
			}
		}
	}
}
