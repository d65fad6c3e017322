package accounts

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/internal/lab/brief"
	"github.com/tallyport/quillway/ledger"
)

// BenchmarkSweep gives what the one block that leaves the first rules costs, since it reads every address.
func BenchmarkSweep(b *testing.B) {
	s := newState(b, brief.Size[uint64](40_000_000))
	head := headOf(producer, &ledger.Switch{Settings: &ledger.Settings{RuleVersion: ledger.NewestRuleVersion}})
	for b.Loop() {
		_, err := s.Draft(genesis, &ledger.Settings{RuleVersion: ledger.FirstRuleVersion}).FinishAs(head)
		require.NoError(b, err)
	}
}
