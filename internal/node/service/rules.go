package service

import (
	"context"
	"fmt"
	"strconv"
	"strings"

	"github.com/tallyport/quillway/internal/chain"
	"github.com/tallyport/quillway/internal/node"
	"github.com/tallyport/quillway/ledger"
)

// Under a new rule version a node writes records that earlier releases cannot read. Such a release would take a signer's vote
// journal for damaged and replace it, before it came to the switch block and stopped. So the data folder gets a second label,
// with the rule version in place of the format. Every release that does not know it refuses the folder, and opens nothing.
const rulesFormat = "rules-"

// firstLabelledRules is the first version that is labelled. The releases that know an earlier one would refuse its label too.
var firstLabelledRules = ledger.HeightWindow.Since()

// checkRulesLabel takes the part of a label that is otherwise a format.
func (s *service) checkRulesLabel(format string) (isOne bool, _ error) {
	text, isOne := strings.CutPrefix(format, rulesFormat)
	version, err := strconv.ParseUint(text, 10, 32)
	if !isOne || err != nil {
		return false, nil
	}
	if known := s.env.Release.newestRules(); uint32(version) > known {
		return true, &chain.UnknownRulesError{InForce: uint32(version), Known: known}
	}
	return true, nil
}

// labelRules tries again at each block until it has written the label.
func (s *service) labelRules(ctx context.Context, n *node.Node) {
	labelled, warned := firstLabelledRules-1, false
	for ctx.Err() == nil {
		changed := n.Changed()
		if version := n.Chain().Tip().Settings.RuleVersion; labelled < version && version <= n.Chain().NewestRules() {
			name := fmt.Sprintf("%s%s%d.%s.%s", labelPrefix, rulesFormat, version, s.config.Role, s.genesis.ChainID())
			if err := s.createLabel(s.env.FS.PathJoin(s.config.Data, name)); err == nil {
				labelled = version
			} else if !warned {
				warned = true
				s.log.Warn("cannot label the data with its rule version; start no earlier release on it", "why", err)
			}
		}
		select {
		case <-changed:
		case <-ctx.Done():
		}
	}
}
