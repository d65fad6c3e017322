package ledger_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/ledger"
	"github.com/tallyport/quillway/ledger/codec"
	"github.com/tallyport/quillway/ledger/ledgertest"
)

func (s tale) marking(mark ledger.Mark) tale {
	return s.add(func(h *ledger.Head) { s.signers.SetMark(s.chainID(), h, mark) })
}

func TestEachRuleOfAHeadsMarkIsChecked(t *testing.T) {
	had := ledger.Mark{BaseHeight: 10, BaseHash: ledger.Hash{1}, Anchored: 2, Final: 1}
	s := newTale().plain().plain().marking(had)
	bringing := func(mark ledger.Mark) func(*ledger.Head) {
		return func(h *ledger.Head) { s.signers.SetMark(s.chainID(), h, mark) }
	}
	for name, c := range map[string]struct {
		edit  func(*ledger.Head)
		valid bool
	}{
		"its parent's":               {func(*ledger.Head) {}, true},
		"a later one":                {bringing(ledger.Mark{BaseHeight: 11, Anchored: 3, Final: 2}), true},
		"a reorg's":                  {bringing(ledger.Mark{BaseHeight: 11, Anchored: 1, Final: 1}), true},
		"the same again":             {bringing(had), false},
		"of another fork as high":    {bringing(ledger.Mark{BaseHeight: 10, Anchored: 3, Final: 1}), false},
		"with less that is final":    {bringing(ledger.Mark{BaseHeight: 11, Anchored: 3}), false},
		"more final than anchored":   {bringing(ledger.Mark{BaseHeight: 11, Anchored: 1, Final: 2}), false},
		"that anchors its own block": {bringing(ledger.Mark{BaseHeight: 11, Anchored: 4, Final: 1}), false},
		"with no certificate":        {func(h *ledger.Head) { h.Mark.BaseHeight++ }, false},
		"none":                       {func(h *ledger.Head) { h.Mark = ledger.Mark{} }, false},
		"with another's certificate": {func(h *ledger.Head) {
			bringing(ledger.Mark{BaseHeight: 11, Anchored: 3, Final: 1})(h)
			h.Mark.Final = 3
		}, false},
	} {
		head := s.signers.Next(s.tip).Head
		c.edit(&head)
		head.Extras = head.HashExtras()
		require.Equal(t, c.valid, s.tip.CheckNext(&head) == nil, name)
	}
}

func TestTheHeaderCoversTheMark(t *testing.T) {
	s := newTale().plain().marking(ledger.Mark{BaseHeight: 10, Anchored: 1}).plain()
	for _, block := range s.blocks[2:] {
		data, decoded := codec.Encode(&block.Head), ledger.Head{}
		require.NoError(t, codec.Decode(data, &decoded))
		require.Equal(t, block.Head, decoded)
		for i := len(codec.Encode(&block.Header)); i < len(data); i++ {
			data[i] ^= 1
			require.Error(t, codec.Decode(data, new(ledger.Head)), "byte %d", i)
			data[i] ^= 1
		}
	}
}

func TestNoMarkComesBeforeItsRuleVersion(t *testing.T) {
	signers := ledgertest.NewSigners(0, 1)
	tip := signers.Founding(ledger.SignedStatus.Since() - 1).Tip()
	head := signers.Next(tip).Head
	require.Len(t, codec.Encode(&ledger.Head{Header: head.Header}), 406, "a head of an earlier version has grown")
	signers.SetMark(tip.Genesis.ChainID(), &head, ledger.Mark{BaseHeight: 1})
	require.Error(t, tip.CheckNext(&head))
	require.False(t, tip.HasSignedStatus())
}

func TestAProducerBringsOnlyAMarkThatItsBlockCanCarry(t *testing.T) {
	s := newTale().plain()
	offer := func(mark ledger.Mark, signers ledger.Hash) *ledger.CertifiedMark {
		return &ledger.CertifiedMark{Mark: mark, Signers: signers, Certificate: s.signers.Certify(s.chainID(), mark.Statement())}
	}
	good := ledger.Mark{BaseHeight: 3, Anchored: 1}
	for offered, want := range map[*ledger.CertifiedMark]ledger.Mark{
		offer(good, s.tip.Signers.Hash()): good, nil: {}, offer(good, ledger.Hash{1}): {},
		offer(ledger.Mark{BaseHeight: 3, Anchored: 2}, s.tip.Signers.Hash()): {},
	} {
		head := s.signers.Next(s.tip).Head
		head.SetMark(s.tip, offered)
		require.Equal(t, want, head.Mark)
		require.NoError(t, s.tip.CheckNext(&head))
	}
}
