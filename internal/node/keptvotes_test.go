package node

import (
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/internal/tenure"
	"github.com/tallyport/quillway/internal/votes"
	"github.com/tallyport/quillway/internal/votes/guard"
	"github.com/tallyport/quillway/internal/votes/register"
	"github.com/tallyport/quillway/ledger"
	"github.com/tallyport/quillway/ledger/codec"
)

// replaceJournal does what a release does that takes the votes for damaged, and knows of no second names.
func (h *host) replaceJournal(record tenure.VoteRecord) {
	key := h.key()
	require.NoError(h.cluster.t, register.Create(h.config.FS, "votes/journal", len(key)+votes.MaxRecordBytes, codec.Append(key[:], &record)))
}

func TestVotesOutliveAReleaseThatCannotReadThem(t *testing.T) {
	const kept = "it cast no vote"
	for name, meanwhile := range map[string]func(*host){
		kept: func(h *host) { require.NoError(t, guard.Create(h.config.FS, "votes")) },
		"it pledged": func(h *host) {
			h.replaceJournal(tenure.VoteRecord{Lost: true, Pledge: ledger.Statement{Kind: ledger.KindPledge, Height: 100}})
		},
		"it signed": func(h *host) {
			g, err := guard.Open(h.config.FS, "votes", ledger.Hash{}, h.config.VoteSecret)
			require.NoError(t, err)
			g.Prepare(1, guard.Block{Height: 100})
			require.NoError(t, g.Close())
		},
		"the guard's file was lost": func(h *host) { require.NoError(t, h.config.FS.Remove("votes/guard.kept")) },
	} {
		synctest.Test(t, func(t *testing.T) {
			c := newCluster(t, 1)
			c.start()
			c.confirm(0)
			signer := c.signers[0]
			signer.stop()
			signer.replaceJournal(tenure.VoteRecord{Lost: true})
			meanwhile(signer)
			signer.start()
			require.Equal(t, name != kept, signer.votes.record.Lost, name)
			if name == kept {
				require.True(t, signer.votes.guard.HasSigned())
				c.confirm(1)
			}
		})
	}
}
