package ledger_test

import (
	"bytes"
	"crypto/ed25519"
	"encoding/json"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/ledger"
	"github.com/tallyport/quillway/ledger/codec"
	"github.com/tallyport/quillway/ledger/ledgertest"
)

var chainID = ledger.Hash{1}

func payments(count, senders int) (transfers []ledger.Transfer) {
	for i := range count {
		payment := ledger.Payment{To: ledger.Key{2}, Amount: 5, Nonce: uint64(i)}
		if i%3 == 2 { // the longest that there is
			payment.Memo, payment.Tag = make([]byte, ledger.MaxMemoBytes), ledger.NewTag()
		}
		transfers = append(transfers, payment.Sign(chainID, ledger.DevKey(uint64(i%senders))))
	}
	return transfers
}

func TestChangingAnyByteOfATransferVoidsIt(t *testing.T) {
	original := ledger.Payment{To: ledger.Key{2}, Amount: 5, Fee: 1, Memo: []byte("rent"), Tag: ledger.NewTag()}.Sign(chainID, ledger.DevKey(0))
	require.True(t, original.Verify(chainID))
	require.False(t, original.Verify(ledger.Hash{2}), "another chain")
	honest := payments(3, 2)
	for i := range original {
		changed := bytes.Clone(original)
		changed[i] ^= 1
		if forged, err := ledger.ParseTransfer(changed); err == nil {
			require.Equal(t, []bool{true, true, true, false}, ledger.CheckSignatures(chainID, append(honest[:3:3], forged)), "byte %d", i)
		}
	}
}

func TestNobodyCanSpendFromASmallOrderKey(t *testing.T) {
	// With the identity as both key and R, and s = 0, the equation holds for every message.
	transfer := payments(1, 1)[0]
	identity := [32]byte{1}
	copy(transfer[1:], identity[:])
	copy(transfer[len(transfer)-64:], append(identity[:], make([]byte, 32)...))
	require.False(t, transfer.Verify(chainID))
	require.False(t, ledger.AllSigned(chainID, append(payments(2, 2), transfer)))
}

func TestAddressesSurviveTheirTextFormAndCatchTypos(t *testing.T) {
	key := ledger.KeyOf(ledger.DevKey(7))
	for _, text := range []string{key.Address(), key.String()} {
		parsed, err := ledger.ParseAddress(text)
		require.NoError(t, err)
		require.Equal(t, key, parsed)
	}
	typo := []byte(key.Address())
	typo[10] ^= 2
	_, err := ledger.ParseAddress(string(typo))
	require.Error(t, err)
}

func TestACertificateNeedsSeventyPercentOfWeightNotOfHeads(t *testing.T) {
	signers := ledgertest.NewSigners(0, 30, 30, 10, 9, 7, 7, 7)
	statement := ledger.Signing(1, ledger.Hash{9})
	require.NoError(t, signers.Set.Verify(chainID, statement, signers.Certify(chainID, statement, 0, 1, 2)))
	require.Error(t, signers.Set.Verify(chainID, statement, signers.Certify(chainID, statement, 0, 1, 3)))
	require.Error(t, signers.Set.Verify(chainID, statement, signers.Certify(chainID, statement, 0, 2, 3, 4, 5)))

	padded := signers.Certify(chainID, statement, 0, 1)
	padded.Signers.Set(2)
	require.Error(t, signers.Set.Verify(chainID, statement, padded), "a signer that did not vote")
	require.Error(t, signers.Set.Verify(chainID, ledger.Signing(2, ledger.Hash{9}), signers.Certify(chainID, statement)))
}

func TestASignerSetIsRefusedWithoutPossessionOrWithAVeto(t *testing.T) {
	require.NoError(t, ledgertest.NewSigners(0, 1, 1, 1, 1).Set.Validate())
	require.ErrorContains(t, ledgertest.NewSigners(0, 31, 23, 23, 23).Set.Validate(), "30%")
	rogue := ledgertest.NewSigners(0, 1, 1).Set
	rogue.Signers[1].Possession = rogue.Signers[0].Possession
	require.ErrorContains(t, rogue.Validate(), "possession")
}

func TestATipFollowsASwitchAndThenRefusesTheOldSet(t *testing.T) {
	old, next := ledgertest.NewSigners(0, 1, 1), ledgertest.NewSigners(1, 1, 1)
	genesis := old.Founding(ledger.NewestRuleVersion)
	id, first := genesis.ChainID(), old.Next(genesis.Tip())
	old.SwitchTo(id, &first.Head, next.Set)
	tip, err := genesis.Tip().Extend(old.Sign(id, first.Head))
	require.NoError(t, err)

	_, err = tip.Extend(old.Sign(id, next.Next(tip).Head))
	require.Error(t, err)
	_, err = tip.Extend(next.Sign(id, next.Next(tip).Head))
	require.NoError(t, err)
}

func TestAGenesisKeepsItsChainIDThroughItsFile(t *testing.T) {
	genesis := ledgertest.NewSigners(0, 1).Genesis()
	file, err := json.Marshal(genesis)
	require.NoError(t, err)
	parsed, err := ledger.ParseGenesis(file)
	require.NoError(t, err)
	require.Equal(t, genesis.ChainID(), parsed.ChainID())
}

func TestEveryMerklePathLeadsToItsRootAndNoOther(t *testing.T) {
	for count := 1; count < 20; count++ {
		leaves := ledger.TransferLeaves(payments(count, 1))
		for i, leaf := range leaves {
			root, path := ledger.MerkleRoot(leaves), ledger.MerklePath(leaves, i)
			require.NoError(t, ledger.CheckMerklePath(root, leaf, uint64(i), uint64(count), path))
			require.Error(t, ledger.CheckMerklePath(root, ledger.Hash{}, uint64(i), uint64(count), path))
			root, path = ledger.BaseMerkle(leaves, i)
			require.Equal(t, root, ledger.BaseRootFromPath(leaf, uint32(i), path))
		}
	}
}

func FuzzWhatDecodesHasOnlyOneEncoding(f *testing.F) {
	signers := ledgertest.NewSigners(0, 1)
	block := signers.Next(signers.Genesis().Tip(), payments(2, 2)...)
	signers.SwitchTo(chainID, &block.Head, ledgertest.NewSigners(1, 1).Set)
	signed := signers.Sign(chainID, block.Head)
	anchor, bid := signed.Anchor(), ledger.NewCommitment(chainID, ledger.DevKey(0), "host:1", 1, 1)
	for _, seed := range []codec.Value{block, &signed, &anchor, &bid, &ledger.Evidence{}} {
		f.Add(codec.Encode(seed))
	}
	f.Add([]byte(block.Transfers[0]))
	f.Fuzz(func(t *testing.T, data []byte) {
		for _, v := range []codec.Value{&ledger.Block{}, &ledger.Signed{}, &ledger.Anchor{}, &ledger.Commitment{}, &ledger.Evidence{}} {
			if codec.Decode(data, v) == nil {
				require.Equal(t, data, codec.Encode(v))
			}
		}
		if transfer, err := ledger.ParseTransfer(data); err == nil {
			require.Equal(t, transfer.Verify(chainID), ledger.AllSigned(chainID, []ledger.Transfer{transfer, block.Transfers[0]}))
		}
	})
}

func TestEvidenceConvictsOnlyTheAuthorOfTwoStatementsThatDiffer(t *testing.T) {
	signers, producer := ledgertest.NewSigners(0, 1, 1, 1, 1), ledgertest.Key("producer")
	for kind, author := range map[ledger.Kind]ledger.Key{ledger.KindPropose: ledger.KeyOf(producer), ledger.KindLock: signers.Set.Signers[2].Key} {
		sign := func(statement ledger.Statement) []byte {
			if kind == ledger.KindPropose {
				return ed25519.Sign(producer, statement.Message(chainID))
			}
			vote := signers.Certify(chainID, statement, 2).Signature
			return vote[:]
		}
		proof := ledger.Evidence{Author: author, Statement: ledger.Statement{Kind: kind, Height: 7, Hash: ledger.Hash{1}}, OtherHash: ledger.Hash{2}}
		proof.Signature, proof.OtherSignature = sign(proof.Statement), sign(proof.Other())
		require.NoError(t, proof.Verify(chainID, signers.Set))

		framed, repeated, halved, otherHalf := proof, proof, proof, proof
		framed.Author = signers.Set.Signers[0].Key
		repeated.OtherHash, repeated.OtherSignature = proof.Statement.Hash, proof.Signature
		halved.OtherSignature, otherHalf.Signature = proof.Signature, proof.OtherSignature
		for _, unsound := range []ledger.Evidence{framed, repeated, halved, otherHalf} {
			require.Error(t, unsound.Verify(chainID, signers.Set))
		}
	}
}
