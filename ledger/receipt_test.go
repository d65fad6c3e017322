package ledger_test

import (
	"bytes"
	"encoding/binary"
	"math"
	"testing"

	"github.com/btcsuite/btcd/wire/v2"
	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/ledger"
	"github.com/tallyport/quillway/ledger/ledgertest"
)

// finalReceipt is for a transfer in block 2. The signer set changes in block 3, and block 5 is anchored.
func finalReceipt() (*ledger.Genesis, *ledger.Receipt) {
	signers := ledgertest.NewSigners(0, 1, 1, 1)
	genesis := signers.Genesis()
	chainID, tip := genesis.ChainID(), genesis.Tip()
	var transfers []ledger.Transfer
	for nonce := range uint64(5) {
		transfers = append(transfers, ledger.Payment{Amount: 7, Nonce: nonce, Memo: []byte("rent")}.Sign(chainID, ledger.DevKey(0)))
	}
	r := &ledger.Receipt{Transfer: transfers[3], Position: 3, Path: ledger.MerklePath(ledger.TransferLeaves(transfers), 3)}
	var history []ledger.Hash
	for tip.Height < 5 {
		history = append(history, ledger.LeafHash(tip.Hash[:]))
		block, next := signers.Next(tip, transfers...), signers
		block.History = ledger.MerkleRoot(history)
		if block.Height == 3 {
			next = ledgertest.NewSigners(1, 1, 1)
			signers.SwitchTo(chainID, &block.Head, next.Set)
		}
		tip, signers = tip.After(signers.Sign(chainID, block.Head)), next
		switch tip.Height {
		case 2:
			r.Header, r.Certificate = tip.Header, tip.Certificate
		case 3:
			r.Switches = append(r.Switches, tip.Signed)
		}
	}
	anchor := tip.Anchor()
	r.Settlement = &ledger.Settlement{Anchored: &tip.Header, HistoryPath: ledger.MerklePath(history, 2)}
	bury(genesis, r.Settlement, ledgertest.Carrier(anchor.Op(), nil))
	return genesis, r
}

// bury puts a transaction last of three in a base block, where its path pairs it with itself.
func bury(genesis *ledger.Genesis, s *ledger.Settlement, transaction []byte) {
	s.Transaction, s.Position = transaction, 2
	root, path := ledger.BaseMerkle([]ledger.Hash{{1}, {2}, ledger.BaseHash(s.Transaction)}, 2)
	s.Path, s.BaseHeaders, s.BaseTip = path, nil, genesis.Base.Header.Hash()
	for range ledger.FinalDepth {
		header := ledger.NewBaseHeader(s.BaseTip, root, genesis.Base.Header.Time(), genesis.Base.EasiestBits)
		for nonce := uint32(0); header.CheckWork(genesis.Base.EasiestBits) != nil; nonce++ {
			header.SetNonce(nonce)
		}
		s.BaseHeaders, s.BaseTip = append(s.BaseHeaders, header), header.Hash()
	}
}

func verifyReceipt(genesis *ledger.Genesis, data []byte) (*ledger.Proven, error) {
	r, err := ledger.ParseReceipt(data)
	if err != nil {
		return nil, err
	}
	return r.Verify(genesis)
}

func TestAReceiptProvesNoMoreThanItHolds(t *testing.T) {
	genesis, r := finalReceipt()
	trusted := ledger.Checkpoints{}
	status := func() string {
		proven, err := verifyReceipt(genesis, r.Bytes())
		require.NoError(t, err)
		require.Equal(t, r.Transfer.ID(genesis.ChainID()), proven.ID)
		require.EqualValues(t, 2, proven.Height)
		require.Equal(t, "confirmed", proven.Status(), "base headers prove nothing by themselves")
		require.NoError(t, proven.CheckBase(t.Context(), trusted))
		return proven.Status()
	}
	require.Equal(t, "confirmed", status())
	trusted[r.Settlement.BaseHeaders[4].Hash()] = true
	require.Equal(t, "anchored", status())
	trusted[r.Settlement.BaseTip] = true
	require.Equal(t, "final", status())
	r.Settlement.BaseHeaders, r.Settlement.BaseTip = r.Settlement.BaseHeaders[:5], r.Settlement.BaseHeaders[4].Hash()
	require.Equal(t, "anchored", status())
	r.Settlement, r.Switches = nil, nil
	require.Equal(t, "confirmed", status())

	_, err := r.Verify(ledgertest.NewSigners(0, 1, 1, 2).Genesis())
	require.Error(t, err)
}

func TestNoDecoyInItsTransactionSpoilsAnAnchor(t *testing.T) {
	genesis, r := finalReceipt()
	op, _ := ledger.CarriedOp(r.Settlement.Transaction)
	for _, transaction := range ledgertest.Carriers(op) {
		bury(genesis, r.Settlement, transaction)
		_, err := verifyReceipt(genesis, r.Bytes())
		require.NoError(t, err)
	}
}

func TestAHeaderFileMustBeAChain(t *testing.T) {
	_, r := finalReceipt()
	h, trusted := r.Settlement.BaseHeaders, ledger.Checkpoints{}
	for _, file := range [][]byte{nil, h[0][:79], append(h[0][:], h[2][:]...)} {
		require.Error(t, trusted.AddHeaders(file))
	}
	require.NoError(t, trusted.AddHeaders(append(h[0][:], h[1][:]...)))
	require.Equal(t, ledger.Checkpoints{h[0].Hash(): true, h[1].Hash(): true}, trusted)
}

func TestAHeaderFileKnowsItsHeightsFromALandmarkInItOrJustBelowIt(t *testing.T) {
	_, r := finalReceipt()
	h := r.Settlement.BaseHeaders
	file, err := ledger.ParseHeaderFile(append(h[2][:], h[3][:]...))
	require.NoError(t, err)
	for landmark, want := range []uint64{0, 103, 103, 103, 0} {
		height, err := file.HeightOf(t.Context(), h[3].Hash(), ledger.BaseHeights{h[landmark].Hash(): uint64(100 + landmark)})
		require.NoError(t, err)
		require.Equal(t, want, height, "by block %d", landmark)
	}
}

func TestChangingAnyByteOfAReceiptMakesItFail(t *testing.T) {
	genesis, r := finalReceipt()
	data := r.Bytes()
	const parts = 4
	for part := range parts {
		t.Run("", func(t *testing.T) {
			t.Parallel()
			for i := part; i < len(data); i += parts {
				changed := bytes.Clone(data)
				changed[i] ^= 1 << (i / parts % 8)
				_, err := verifyReceipt(genesis, changed)
				require.Error(t, err, "byte %d", i)
			}
		})
	}
}

func TestAReceiptThatHangsTogetherButLiesFails(t *testing.T) {
	lies := map[string]func(*ledger.Genesis, *ledger.Receipt){
		"the switch is left out":           func(_ *ledger.Genesis, r *ledger.Receipt) { r.Switches = nil },
		"the transaction is its own twin":  func(_ *ledger.Genesis, r *ledger.Receipt) { r.Settlement.Position = 3 },
		"a base header is used many times": func(_ *ledger.Genesis, r *ledger.Receipt) { r.Settlement.BaseHeaders[1] = r.Settlement.BaseHeaders[0] },
		"retired signers certify the anchor": func(genesis *ledger.Genesis, r *ledger.Receipt) {
			signed := ledgertest.NewSigners(0, 1, 1, 1).Sign(genesis.ChainID(), ledger.Head{Header: *r.Settlement.Anchored})
			anchor := signed.Anchor()
			bury(genesis, r.Settlement, ledgertest.Carrier(anchor.Op(), nil))
		},
		"two thirds sign the block": func(genesis *ledger.Genesis, r *ledger.Receipt) {
			r.Certificate = ledgertest.NewSigners(0, 1, 1, 1).Certify(genesis.ChainID(), ledger.Signing(2, r.Header.Hash()), 0, 1)
		},
	}
	for name, lie := range lies {
		genesis, r := finalReceipt()
		lie(genesis, r)
		_, err := r.Verify(genesis)
		require.Error(t, err, name)
	}
}

func TestAReceiptStaysUnderFiveKilobytes(t *testing.T) {
	_, r := finalReceipt()
	r.Switches = nil
	r.Transfer = refPayment(func(p *ledger.Payment) { p.Memo, p.DeadlineMillis = make([]byte, ledger.MaxMemoBytes), 1 })
	r.Path = make([]ledger.Hash, 19) // the largest block
	r.Certificate.Signers = ledger.NewBitmap(200)
	r.Settlement.HistoryPath = make([]ledger.Hash, 30) // 68 years of blocks
	r.Settlement.Path = make([]ledger.Hash, 14)        // a full Bitcoin block
	r.Settlement.Transaction = make([]byte, 400)
	r.Retirement = make([]ledger.Hash, 30)
	require.Less(t, len(r.Bytes()), 5<<10)

	r.Transfer = make(ledger.Transfer, len(paymentOf(t, ownerOf(ledger.MaxNeeded, ledger.MaxPolicyKeys), ledger.MaxMemoBytes)))
	require.LessOrEqual(t, len(r.Bytes()), 5344, "with the longest policy")

	r.Transfer = make(ledger.Transfer, ledger.MaxOtherBytes+ledger.TagBytes)
	require.LessOrEqual(t, len(r.Bytes()), 5511, "of the longest hold with a tag")

	r.Transfer = make(ledger.Transfer, 716)
	require.LessOrEqual(t, len(r.Bytes()), 5535, "of the longest hold with a ref and a deadline")

	r.Transfer = make(ledger.Transfer, ledger.MaxTransferBytes)
	require.LessOrEqual(t, len(r.Bytes()), 6055, "of the longest rekey")
}

func FuzzReceipt(f *testing.F) {
	genesis, r := finalReceipt()
	f.Add(r.Bytes())
	f.Fuzz(func(t *testing.T, data []byte) {
		if proven, err := verifyReceipt(genesis, data); err == nil {
			require.Equal(t, r.Transfer, proven.Transfer)
		}
	})
}

func FuzzBalanceProof(f *testing.F) {
	genesis, r := finalReceipt()
	f.Add((&ledger.BalanceProof{Header: r.Header, Certificate: r.Certificate}).Bytes())
	f.Fuzz(func(t *testing.T, data []byte) {
		if proof, err := ledger.ParseBalanceProof(data); err == nil {
			require.Equal(t, data, proof.Bytes())
			_, _, err = proof.Verify(genesis, ledger.Key{})
			require.Error(t, err, "this chain has no accounts")
		}
	})
}

// The real attack must find a forged anchor whose hash is the transaction's second half, which takes 2^81 hashes. Here the
// hash is the first half, of which only one byte matters.
func TestNoAnchorHangsBelowATransactionThatPosesAsANode(t *testing.T) {
	genesis, r := finalReceipt()
	s := r.Settlement
	for lockTime := uint32(0); ledger.BaseHash(s.Transaction)[4] != 1; lockTime++ {
		binary.LittleEndian.PutUint32(s.Transaction[len(s.Transaction)-4:], lockTime)
	}
	verifyBeside := func(sibling ledger.Hash) error {
		s.Position, s.Path = 0, []ledger.Hash{sibling}
		root := ledger.BaseRootFromPath(ledger.BaseHash(s.Transaction), 0, s.Path)
		s.BaseHeaders = []ledger.BaseHeader{ledger.NewBaseHeader(genesis.Base.Header.Hash(), root, genesis.Base.Header.Time(), genesis.Base.EasiestBits)}
		s.BaseTip = s.BaseHeaders[0].Hash()
		_, err := r.Verify(genesis)
		return err
	}
	for inputScript := range 5 {
		for _, index := range []uint32{0, 1<<17 - 1, math.MaxUint32} {
			tx := &wire.MsgTx{
				TxIn:  []*wire.TxIn{{PreviousOutPoint: wire.OutPoint{Index: index}, SignatureScript: make([]byte, inputScript)}},
				TxOut: []*wire.TxOut{{Value: 21e14, PkScript: make([]byte, 4-inputScript)}},
			}
			secondHalf := func() ledger.Hash {
				var raw bytes.Buffer
				require.NoError(t, tx.SerializeNoWitness(&raw))
				require.Equal(t, 64, raw.Len())
				return ledger.Hash(raw.Bytes()[32:])
			}
			require.ErrorContains(t, verifyBeside(secondHalf()), "not in the first base block")
			tx.TxOut[0].Value++
			require.NoError(t, verifyBeside(secondHalf()), "no block can hold that as a transaction")
		}
	}
}
