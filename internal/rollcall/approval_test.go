package rollcall

import (
	"context"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/ledger"
)

type itself struct{ *Roll }

func (s itself) Call(_ context.Context, _ ledger.Key, request []byte, _ int) ([]byte, error) {
	reply, _ := s.Serve(request)
	return reply, nil
}

func TestAnApprovalGoesOnlyToThoseWhoNameItsProposal(t *testing.T) {
	roll := new(Roll)
	ask := func(proposal ledger.Hash) string {
		text, err := AskApproval(t.Context(), itself{roll}, ledger.Key{}, proposal)
		require.NoError(t, err)
		return string(text)
	}
	first, second := fmt.Sprintf(`{"proposal": "%s"}`, ledger.Hash{1}), fmt.Sprintf(`{"proposal": "%s"}`, ledger.Hash{2})
	require.Empty(t, ask(ledger.Hash{1}))
	roll.HoldApproval([]byte(first))
	require.Equal(t, []string{first, ""}, []string{ask(ledger.Hash{1}), ask(ledger.Hash{2})})
	roll.HoldApproval([]byte(second))
	require.Equal(t, []string{"", second}, []string{ask(ledger.Hash{1}), ask(ledger.Hash{2})})
	roll.HoldApproval([]byte(second[:40]))
	require.Empty(t, ask(ledger.Hash{2}), "the file is damaged")
}
