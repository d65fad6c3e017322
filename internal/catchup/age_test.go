package catchup

import (
	"context"
	"crypto/sha256"
	"math/big"
	"math/bits"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	blst "github.com/supranational/blst/bindings/go"
	"golang.org/x/mod/sumdb/tlog"

	"github.com/tallyport/quillway/internal/chain"
	"github.com/tallyport/quillway/internal/chain/accounts"
	"github.com/tallyport/quillway/ledger"
	"github.com/tallyport/quillway/ledger/codec"
	"github.com/tallyport/quillway/ledger/ledgertest"
)

const blocksPerTenure = 300 // ten minutes

func TestHeadsAreFetchedWhileAnchorsAreJudgedAndNoFalseCertificateIsKept(t *testing.T) {
	t.Parallel()
	const height = 30 * blocksPerTenure
	w := newWorld(t, 2)
	server := w.node(w.age(height, 4), false)
	empty, err := chain.Open(chain.Config{FS: vfs.NewMem(), Dir: "chain", Genesis: w.honest.Genesis, DeferOpening: true})
	require.NoError(t, err)
	n := w.node(empty, false)

	// The honest peer gives no link, and no certificate until the liar has, and the last anchor waits for the heads.
	var lied atomic.Bool
	n.link(func(ctx context.Context, r request) ([]byte, error) {
		if r.kind != kindHeads {
			return nil, nil
		}
		defer lied.Store(true)
		reply, err := server.respond(ctx, r)
		var heads signedList
		if err != nil || codec.Decode(reply, &heads) != nil {
			return nil, err
		}
		heads[0].Certificate = heads[len(heads)-1].Certificate
		return codec.Encode(&heads), nil
	})
	n.link(func(ctx context.Context, r request) ([]byte, error) {
		if r.kind == kindLink || r.kind == kindHeads && !lied.Load() || r.kind == kindTrace && r.height > height-maxHeads && n.chain.LastHead().Height == 0 {
			return nil, nil
		}
		return server.respond(ctx, r)
	})
	n.start()
	eventually(t, func() bool { return n.chain.Tip().Height == height })
	for h := uint64(1); h <= height; h++ {
		want, _ := server.chain.Signed(h)
		got, _ := n.chain.Signed(h)
		require.Equal(t, want.Certificate, got.Certificate)
	}
}

// age returns a chain of so many heads with a snapshot at the last, and anchors each tenure.
func (w *world) age(height uint64, signerCount int) *chain.Chain {
	signers := ledgertest.NewSigners(0, slices.Repeat([]uint64{1}, signerCount)...)
	genesis := signers.Founding(ledger.NewestRuleVersion)
	genesis.Opening, genesis.Base, w.honest.Genesis = w.honest.Genesis.Opening, w.honest.Genesis.Base, genesis
	c, err := chain.Open(chain.Config{FS: vfs.Default, Dir: w.t.TempDir(), Genesis: genesis})
	require.NoError(w.t, err)

	quorums, tip, history := newQuorums(signers), genesis.Tip(), peaks{}
	for tip.Height < height {
		mandate := &ledger.Mandate{Turn: ledger.Turn{Work: ledger.WorkOf(tip.Height + 1)}, Ranking: genesis.Ranking, Signers: signers.Set.Hash()}
		mandate.Certificate = quorums.certify(genesis.ChainID(), mandate.Statement())
		var heads []*ledger.Signed
		var signing sync.WaitGroup
		for head := (ledger.Head{Header: tip.Header, Mandate: mandate}); len(heads) < blocksPerTenure; head.Mandate = nil {
			head.Height, head.Parent, head.TimeMillis = tip.Height+1, tip.Hash, tip.TimeMillis+genesis.BlockIntervalMillis
			head.Turn, head.Producer, head.Extras = mandate.Turn, mandate.Producer().Key, head.HashExtras()
			head.History = history.add(head.Height, tip.Hash)
			signed := &ledger.Signed{Head: head}
			tip, heads = tip.After(*signed), append(heads, signed)
			signing.Go(func() {
				signed.Certificate = quorums.certify(genesis.ChainID(), ledger.Signing(signed.Height, signed.Hash()))
			})
		}
		signing.Wait()
		require.NoError(w.t, c.AddHeads(heads))
		// The producer's certificate is seldom the one that another node gathered.
		w.mine(ledger.Anchor{Height: tip.Height, Hash: tip.Hash, Certificate: quorums.certify(genesis.ChainID(), ledger.Signing(tip.Height, tip.Hash))})
	}

	installOpening(w.t, c, height)
	return c
}

// installOpening gives a chain of empty blocks its snapshot at a height.
func installOpening(t testing.TB, c *chain.Chain, height uint64) {
	genesis := c.Tip().Genesis
	state, err := accounts.Derive(genesis.Opening.Accounts, *genesis.Opening.Dev)
	require.NoError(t, err)
	defer state.Close()
	piece, err := state.Freeze().NextPiece(nil)
	require.NoError(t, err)
	install, err := c.BeginInstall(height)
	require.NoError(t, err)
	require.NoError(t, install.Put(0, piece))
	require.NoError(t, install.Finish())
}

// peaks are the complete subtrees of a history log.
type peaks []tlog.Hash

// add takes the block that brings the log to a size, and returns its root.
func (p *peaks) add(size uint64, block ledger.Hash) ledger.Hash {
	node := tlog.Hash(ledger.LeafHash(block[:]))
	for range bits.TrailingZeros64(size) {
		node, *p = tlog.NodeHash((*p)[len(*p)-1], node), (*p)[:len(*p)-1]
	}
	root := node
	for _, peak := range slices.Backward(*p) {
		root = tlog.NodeHash(peak, root)
	}
	*p = append(*p, node)
	return ledger.Hash(root)
}

// A quorum signs once, with the sum of its members' secrets.
type quorum struct {
	signers ledger.Bitmap
	secret  *blst.SecretKey
}

type quorums []quorum

func newQuorums(s *ledgertest.Signers) (list quorums) {
	order, _ := new(big.Int).SetString("73eda753299d7d483339d80809a1d80553bda402fffe5bfeffffffff00000001", 16)
	for range 256 {
		signers, sum := ledger.NewBitmap(len(s.Secrets)), new(big.Int)
		for _, i := range rand.Perm(len(s.Secrets))[:(len(s.Secrets)*7+9)/10] {
			seed := sha256.Sum256([]byte("vote " + s.Set.Signers[i].Name))
			signers.Set(i)
			sum.Add(sum, new(big.Int).SetBytes(blst.KeyGen(seed[:]).Serialize()))
		}
		list = append(list, quorum{signers, new(blst.SecretKey).Deserialize(sum.Mod(sum, order).FillBytes(make([]byte, 32)))})
	}
	return list
}

func (list quorums) certify(chainID ledger.Hash, statement ledger.Statement) ledger.Certificate {
	q := list[rand.IntN(len(list))]
	vote := new(blst.P1Affine).Sign(q.secret, statement.Message(chainID), []byte("BLS_SIG_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_"))
	return ledger.Certificate{Signers: q.signers, Signature: ledger.VoteSignature(vote.Compress())}
}
