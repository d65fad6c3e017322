package blocks

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/internal/blocks/relay"
	"github.com/tallyport/quillway/internal/budget"
	"github.com/tallyport/quillway/ledger"
)

func TestAFloodWaitsForTheVotesOfNearSignersThatLagged(t *testing.T) {
	const sealed, pace = 100_000, 50_000
	story := storyOf(t, 1)
	soon := story.Genesis.BlockInterval() / 10
	for name, c := range map[string]struct {
		unchecked            int
		sinceSeal, roundTrip time.Duration
		signed, waits        bool
	}{
		"they lagged":          {unchecked: 10_000, sinceSeal: soon, waits: true},
		"they kept up":         {unchecked: 3000, sinceSeal: soon},
		"they are far":         {unchecked: 50_000, sinceSeal: soon, roundTrip: soon},
		"they are slow to say": {unchecked: 10_000, sinceSeal: 3 * soon},
		"they have signed":     {unchecked: 10_000, sinceSeal: soon, signed: true},
	} {
		synctest.Test(t, func(t *testing.T) {
			b := NewBuilder(story.Open(vfs.NewMem()), nil, nil, nil)
			tip, settings := *b.chain.Tip(), *b.chain.Tip().Settings
			tip.Settings, settings.Gateways, settings.PromisedRate = &settings, make(ledger.Members, 1), 5000
			b.open = &filling{dueAt: time.Now().Add(tip.BlockInterval() - c.sinceSeal)}
			if c.signed {
				b.open.parent = tip.Hash
			}
			last := relay.Stream{Height: 1}
			b.window.update(last, tip.Signers, time.Now())
			for _, signer := range tip.Signers.Signers {
				b.window.hear(signer.Key, Progress{Stream: last, Checked: uint32(sealed - c.unchecked)})
			}
			b.window.checked, b.window.pace, b.window.roundTrip = sealed-c.unchecked, pace, c.roundTrip
			b.window.seal(1, sealed, 0, tip.Slack(), time.Now())

			limit, spareLimit := b.limits(relay.Stream{Height: 2}, &tip)
			promised := budget.After(&tip).Promised(c.sinceSeal)
			require.GreaterOrEqual(t, spareLimit, promised, name)
			require.Equal(t, c.waits, spareLimit == promised, name)
			if c.waits {
				require.Greater(t, limit, promised+minWindow, "what is owed does not wait")
			}
		})
	}
}
