package finality

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestATrustedBlockGetsANewNodePastAForgeryWhoseHeadsNobodyHas(t *testing.T) {
	for _, length := range []uint64{8, 12, 30} { // ending below the trusted block, at its height, and above it
		w, _ := forgery(t)
		w.mine(w.honest.Branch(2).Grow(length).Anchor(length))
		w.mine(w.honest.Anchor(12))
		n := w.newNode(0)
		n.show(w.honest)
		n.wait(headsTimeout)
		requireAlarm(t, n.show(w.honest), HeadsMissing, false)

		n.rules.trust(&TrustedBlock{12, w.honest.Hash(12)})
		if length < 12 {
			require.Contains(t, n.view().Wanted, Want{Height: 12, Hash: w.honest.Hash(12), From: length + 1})
		}
		require.EqualValues(t, 12, n.show(w.honest).Goal)
		w.honest.Tell(n.chain, 12)
		requireCalm(t, n.view())
		require.EqualValues(t, 12, n.view().AnchoredHeight)
	}
}

func TestATrustedBlockDismissesNoHonestAnchorWhoseHeadsAreSlow(t *testing.T) {
	for name, c := range map[string]struct {
		trusted uint64
		anchors []uint64
	}{
		"it is in the trusted block's history":     {12, []uint64{8, 12}},
		"the trusted block has no anchor":          {8, []uint64{12}},
		"somebody posts the trusted block's again": {6, []uint64{12, 6}},
	} {
		w, _ := forgery(t)
		n := w.newNode(6)
		n.rules.trust(&TrustedBlock{c.trusted, w.honest.Hash(c.trusted)})
		for _, height := range c.anchors {
			w.mine(w.honest.Anchor(height))
		}
		n.wait(headsTimeout)
		n.update(input{heads: w.honest.Heads()[8:11]})
		if c.anchors[0] == 8 {
			n.update(input{heads: w.honest.Heads()[8:]})
		}
		require.Equal(t, c.anchors[0], n.rules.awaited.anchor.Height, name)
	}
}

func TestATrustedBlockIsAHeightAndAHash(t *testing.T) {
	block, read := TrustedBlock{12, [32]byte{1}}, new(TrustedBlock)
	text, err := block.MarshalText()
	require.NoError(t, err)
	require.NoError(t, read.UnmarshalText(text))
	require.Equal(t, block, *read)
	for _, text := range []string{"12", block.Hash.String(), "0:" + block.Hash.String(), "12:ab"} {
		require.Error(t, read.UnmarshalText([]byte(text)), text)
	}
}
