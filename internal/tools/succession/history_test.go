package succession

import (
	"context"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/internal/catchup"
	"github.com/tallyport/quillway/ledger"
)

func TestAKeeperGoesOnlyOnceThoseThatStayHaveWhatSignersHaveDropped(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	upTo := func(name byte, archived uint64) catchup.Bucket {
		return catchup.Bucket{Apart: true, Name: ledger.Hash{name}, Archived: archived}
	}
	keepers := func(names string) SettingsEdits { return SettingsEdits{Keepers: strings.Split(names, "")} }
	unlistC := SettingsEdits{Gateways: MemberEdits{Remove: []string{"c"}}}
	for name, c := range map[string]struct {
		before  *ledger.Genesis
		edits   SettingsEdits
		dropped uint64
		buckets []catchup.Bucket // of a and b
		refusal string
	}{
		"both have it all":           {keeping(2, "ac"), keepers("ab"), 128, []catchup.Bucket{upTo(1, 128), upTo(2, 192)}, ""},
		"one is still fetching":      {keeping(2, "ac"), keepers("ab"), 128, []catchup.Bucket{upTo(1, 128), upTo(2, 64)}, "b lacks block 64"},
		"one is silent":              {keeping(2, "ac"), keepers("ab"), 128, []catchup.Bucket{upTo(1, 128)}, "b does not answer"},
		"they have one copy":         {keeping(2, "ac"), keepers("ab"), 128, []catchup.Bucket{upTo(1, 128), upTo(1, 128)}, "b shares"},
		"nothing has been dropped":   {keeping(2, "ac"), keepers("ab"), 1, nil, ""},
		"a keeper is only added":     {keeping(2, "ac"), keepers("abc"), 128, nil, ""},
		"a dead one of two goes":     {keeping(2, "ac"), unlistC, 128, []catchup.Bucket{upTo(1, 128)}, ""},
		"and the other has a hole":   {keeping(2, "ac"), unlistC, 128, []catchup.Bucket{upTo(1, 5)}, "a lacks block 5"},
		"under rule version 1":       {keeping(1, ""), unlistC, 128, []catchup.Bucket{{Archived: 128}}, "a vouches for no bucket"},
		"one that is no keeper goes": {keeping(2, "ab"), unlistC, 128, nil, ""},
	} {
		proposal := must(Propose(c.before, nil, Edits{Settings: c.edits}))
		roll := must(proposal.CallRoll(ctx, 0))
		for _, signer := range proposal.Next.Signers {
			roll.noteArchived(signer.Key, catchup.Bucket{Archived: c.dropped})
		}
		for i, bucket := range c.buckets {
			roll.noteArchived(gateways("ab")[i].Key, bucket)
		}
		if c.refusal == "" {
			require.NoError(t, roll.historyErr(), name)
		} else {
			require.ErrorContains(t, roll.Err(), c.refusal, name)
		}
	}
}
