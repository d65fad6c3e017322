package catchup

import (
	"context"
	"fmt"
	"path/filepath"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/internal/chain"
	"github.com/tallyport/quillway/internal/chain/accounts"
	"github.com/tallyport/quillway/internal/lab/brief"
	"github.com/tallyport/quillway/internal/peer"
	"github.com/tallyport/quillway/ledger"
	"github.com/tallyport/quillway/ledger/ledgertest"
)

// A handler puts a responder on a real mesh.
type handler struct {
	peer.Handler
	serve func(context.Context, ledger.Key, []byte) ([]byte, error)
}

func (handler) Up(ledger.Key)   {}
func (handler) Down(ledger.Key) {}

func (h handler) Serve(ctx context.Context, from ledger.Key, call []byte) ([]byte, error) {
	return h.serve(ctx, from, call)
}

var meshes atomic.Int32

func (w *world) mesh(h handler) (*peer.Mesh, peer.Member) {
	key := ledgertest.Key(fmt.Sprint("mesh ", meshes.Add(1)))
	mesh, err := peer.Listen(peer.Config{ChainID: w.honest.Genesis.ChainID(), Key: key, Listen: "127.0.0.1:0"}, h)
	require.NoError(w.t, err)
	w.t.Cleanup(func() { _ = mesh.Close() })
	return mesh, peer.Member{Key: ledger.KeyOf(key), Address: mesh.Address()}
}

// overMesh returns a node on a real disk, with TLS links to four servers of one chain and perhaps
// to four peers that lie or hang.
func (w *world) overMesh(source *chain.Chain, hostile bool) *node {
	own, err := chain.Open(chain.Config{FS: vfs.Default, Dir: w.t.TempDir(), Genesis: w.honest.Genesis})
	require.NoError(w.t, err)
	n := w.node(own, true)
	mesh, self := w.mesh(handler{serve: n.Serve})
	n.network, n.peers.network = mesh, mesh

	var far []responder
	for range 4 {
		far = append(far, w.node(source, true).respond)
	}
	if hostile {
		far = append(far, hang, hang, babble, tamper(w.node(source, true).respond))
	}
	var members []peer.Member
	for _, respond := range far {
		server, member := w.mesh(handler{serve: func(ctx context.Context, _ ledger.Key, call []byte) ([]byte, error) {
			return respond.call(ctx, call)
		}})
		server.Want([]peer.Member{{Key: self.Key}})
		members = append(members, member)
		n.Heard(member.Key, source.Tip().Height)
	}
	mesh.Want(members)
	eventually(w.t, func() bool { return len(mesh.Connected()) == len(far) })
	return n
}

func eachCompany(b *testing.B, w *world, source *chain.Chain, done func(*node) bool) {
	for _, hostile := range []bool{false, true} {
		b.Run(fmt.Sprint("hostile=", hostile), func(b *testing.B) {
			w.t = b
			for b.Loop() {
				b.StopTimer()
				n := w.overMesh(source, hostile)
				b.StartTimer()
				n.start()
				eventually(b, func() bool { return done(n) })
			}
		})
	}
}

// BenchmarkReplay fetches, checks and commits 100 blocks of 10,000 transfers. Use -benchtime 1x.
func BenchmarkReplay(b *testing.B) {
	w := newWorld(b, 2)
	for range 100 {
		w.honest.Add(brief.Size(10_000), func(*ledger.Block) {})
	}
	eachCompany(b, w, w.holder(w.honest, 100).chain, func(n *node) bool { return n.chain.Tip().Height == 100 })
}

// BenchmarkSnapshot fetches, checks and loads 40 million accounts. It needs 8 GiB of memory and
// 6 GB of disk. Use -benchtime 1x.
func BenchmarkSnapshot(b *testing.B) {
	w := newWorld(b, 2)
	genesis, path := ledgertest.NewSigners(0, 1).Genesis(), filepath.Join(b.TempDir(), "balances")
	file, err := vfs.Default.Create(path, vfs.WriteCategoryUnspecified)
	require.NoError(b, err)
	genesis.Opening, err = accounts.DevOpening(brief.Size[uint64](40_000_000), ledger.DevOpening{Keyed: 1, Balance: 1}, file)
	require.NoError(b, err)
	require.NoError(b, file.Close())
	genesis.Opening.Dev, genesis.Base, w.honest.Genesis = nil, w.honest.Genesis.Base, genesis

	source, err := chain.Open(chain.Config{FS: vfs.Default, Dir: b.TempDir(), Genesis: genesis, Balances: path})
	require.NoError(b, err)
	eachCompany(b, w, source, func(n *node) bool { return !n.chain.NeedsSnapshot() })
}

// BenchmarkLargeBlocks is BenchmarkReplay with 10 blocks of 200,000 transfers.
func BenchmarkLargeBlocks(b *testing.B) {
	w := newWorld(b, 2)
	for range 10 {
		w.honest.Add(brief.Size(200_000), func(*ledger.Block) {})
	}
	eachCompany(b, w, w.holder(w.honest, 10).chain, func(n *node) bool { return n.chain.Tip().Height == 10 })
}
