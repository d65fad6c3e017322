package archive

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/mod/sumdb/tlog"

	"github.com/tallyport/quillway/internal/archive/bucket"
	"github.com/tallyport/quillway/internal/archive/runs"
	"github.com/tallyport/quillway/internal/chain"
	"github.com/tallyport/quillway/internal/sys/alarm"
	"github.com/tallyport/quillway/ledger"
	"github.com/tallyport/quillway/ledger/ledgertest"
)

// A story is a chain whose hashes are right. Its transfers and certificates are not signed, since the archive looks at neither.
type story struct {
	genesis *ledger.Genesis
	blocks  []*ledger.Block
}

const storyAccounts = 50

func account(i int) ledger.Key { return ledger.Key{1, byte(i)} }

// tell makes so many segments and a block. Account 0 sends half the transfers, and a few blocks have several pages.
func tell(segments int, seed uint64) *story { return tellWith(segments, seed, 2) }

func tellWith(segments int, seed uint64, blockTransfers int) *story {
	random := rand.New(rand.NewPCG(seed, 0))
	return chainOf(segments, func(s *story, b *ledger.Block) {
		height := int(b.Height)
		count := random.IntN(2 * blockTransfers)
		if height%200 == 7 {
			count = 2*PageTransfers + 9
		}
		for i := range count {
			t := make(ledger.Transfer, ledger.MinTransferBytes, ledger.MinTransferBytes+1)
			from, to := account(random.IntN(2)*random.IntN(storyAccounts)), account(random.IntN(storyAccounts))
			t[0], t[72] = 1, byte(1+random.IntN(200))
			copy(t[1:], from[:])
			copy(t[33:], to[:])
			copy(t[81:], fmt.Sprintf("%04x%04x", height, i))
			if random.IntN(5) == 0 {
				t = append(t, 0)
				t[97], t[98] = 1, byte('a'+random.IntN(2))
			}
			b.Transfers = append(b.Transfers, t)
		}
		if height%10 == 1 {
			b.Mandate, b.Producer = &ledger.Mandate{Ranking: s.genesis.Ranking}, account(height/10%3)
		}
		b.Count, b.TransferRoot = uint32(count), ledger.TransferRoot(b.Transfers)
	})
}

// chainOf links the blocks that fill gives their contents.
func chainOf(segments int, fill func(*story, *ledger.Block)) *story {
	s := &story{genesis: ledgertest.NewSigners(0, 1).Genesis()}
	s.blocks = []*ledger.Block{{Head: s.genesis.Tip().Head}}
	var stored []tlog.Hash
	read := tlog.HashReaderFunc((&catalog{}).ReadHashes)
	for height := 1; height <= segments*SegmentBlocks; height++ {
		parent := s.blocks[height-1]
		b := &ledger.Block{Head: ledger.Head{Header: ledger.Header{Height: uint64(height), Parent: parent.Hash(), TimeMillis: parent.TimeMillis + 600_000}}}
		more, _ := tlog.StoredHashes(int64(height-1), b.Parent[:], read)
		stored = append(stored, more...)
		read = (&catalog{tree: stored}).ReadHashes
		history, _ := tlog.TreeHash(int64(height), read)
		fill(s, b)
		b.History, b.Extras = ledger.Hash(history), b.HashExtras()
		s.blocks = append(s.blocks, b)
	}
	return s
}

func (s *story) last() uint64 { return uint64(len(s.blocks)) - 2 }

func (s *story) id(place chain.Place) ledger.Hash {
	return s.blocks[place.Height()].Transfers[place.Position()].ID(s.genesis.ChainID())
}

func (s *story) places(matches func(ledger.Transfer) bool) (places []chain.Place) {
	for _, b := range s.blocks[:s.last()+1] {
		for i, t := range b.Transfers {
			if matches == nil || matches(t) {
				places = append(places, chain.At(b.Height, i))
			}
		}
	}
	return places
}

// FetchHeads implements Peers.
func (s *story) FetchHeads(_ context.Context, first, count uint64, accept func([]ledger.Signed) bool) (heads []ledger.Signed, _ error) {
	for _, b := range s.blocks[first : first+count] {
		heads = append(heads, ledger.Signed{Head: b.Head})
	}
	if !accept(heads) {
		return nil, errNobodyHasIt
	}
	return heads, nil
}

// FetchBody implements Peers.
func (s *story) FetchBody(_ context.Context, head *ledger.Head) (*ledger.Block, error) {
	return s.blocks[head.Height], nil
}

var errNobodyHasIt = errors.New("no peer has it")

type noPeers struct{}

func (noPeers) FetchHeads(context.Context, uint64, uint64, func([]ledger.Signed) bool) ([]ledger.Signed, error) {
	return nil, errNobodyHasIt
}

func (noPeers) FetchBody(context.Context, *ledger.Head) (*ledger.Block, error) {
	return nil, errNobodyHasIt
}

// A disk is a Chain that has a story's blocks from some height on. Its window is empty.
type disk struct {
	*story
	first, released atomic.Uint64
	firstHead       atomic.Uint64
	skippedTo       atomic.Uint64         // it has fetched the heads below this one since
	unsigned        atomic.Uint64         // how many of the newest blocks are above its tip
	lost            sync.Map              // heights whose transfers it lacks all the same
	away            atomic.Pointer[error] // what every read of a block gives for now
}

func (d *disk) Tip() *ledger.Tip {
	return &ledger.Tip{Signed: ledger.Signed{Head: d.blocks[uint64(len(d.blocks))-1-d.unsigned.Load()].Head}, Settings: &d.genesis.Settings, Genesis: d.genesis}
}
func (d *disk) Switches() []uint64   { return nil }
func (d *disk) Release(below uint64) { d.released.Store(below) }

func (d *disk) FirstHead() uint64 { return max(d.firstHead.Load(), d.skippedTo.Load(), 1) }

func (d *disk) ProveHistory(height, inHeaderAt uint64) ([]ledger.Hash, error) {
	if height < d.FirstHead() {
		return nil, chain.ErrPruned
	}
	var leaves []ledger.Hash
	for _, b := range d.blocks[:inHeaderAt] {
		hash := b.Hash()
		leaves = append(leaves, ledger.LeafHash(hash[:]))
	}
	return ledger.MerklePath(leaves, int(height)), nil
}

func (d *disk) Block(height uint64) (*ledger.Block, error) {
	if height >= uint64(len(d.blocks)) {
		return nil, chain.ErrNotFound
	} else if _, lost := d.lost.Load(height); lost || height < d.first.Load() {
		return nil, chain.ErrPruned
	} else if err := d.away.Load(); err != nil {
		return nil, *err
	}
	return d.blocks[height], nil
}

func (d *disk) Signed(height uint64) (*ledger.Signed, error) {
	if height >= uint64(len(d.blocks)) {
		return nil, chain.ErrNotFound
	} else if height < d.firstHead.Load() {
		return nil, chain.ErrPruned
	}
	return &ledger.Signed{Head: d.blocks[height].Head}, nil
}

func (d *disk) HashAt(height uint64) (ledger.Hash, error) {
	b, err := d.Signed(height)
	if err != nil {
		return ledger.Hash{}, err
	}
	return b.Hash(), nil
}

func (d *disk) BodiesBeyond(uint64) (heights []uint64, _ error) {
	for height := d.first.Load(); height < uint64(len(d.blocks)); height++ {
		heights = append(heights, height)
	}
	return heights, nil
}

// bucketDelay is how long every request to a testBucket takes.
const bucketDelay = 30 * time.Millisecond

// far runs a test in simulated time, in which the bucket's delay costs nothing.
func far(t *testing.T, test func(t *testing.T)) {
	t.Parallel()
	synctest.Test(t, test)
}

// A testBucket is far away. It counts reads, remembers its objects' names, and misbehaves on demand.
type testBucket struct {
	bucket.Bucket
	reads   atomic.Int64
	largest atomic.Int64 // the most that a read has asked for
	names   sync.Map
	onPut   func(name string) (drop bool, err error)
	onRead  func(name string, data []byte) ([]byte, error)
	hooksMu sync.Mutex
}

func newBucket() *testBucket {
	return &testBucket{Bucket: bucket.Folder{FS: vfs.NewMem(), Dir: "bucket"}}
}

func (b *testBucket) Put(ctx context.Context, name string, data []byte) error {
	time.Sleep(bucketDelay)
	if b.onPut != nil {
		b.hooksMu.Lock()
		drop, err := b.onPut(name)
		b.hooksMu.Unlock()
		if drop || err != nil {
			return err
		}
	}
	b.names.Store(name, true)
	return b.Bucket.Put(ctx, name, data)
}

func (b *testBucket) Get(ctx context.Context, name string, offset, length int64) ([]byte, error) {
	time.Sleep(bucketDelay)
	b.reads.Add(1)
	b.largest.Store(max(b.largest.Load(), length))
	data, err := b.Bucket.Get(ctx, name, offset, length)
	b.hooksMu.Lock()
	defer b.hooksMu.Unlock()
	if err == nil && b.onRead != nil {
		return b.onRead(name, data)
	}
	return data, err
}

func (b *testBucket) List(ctx context.Context, folder string) ([]string, error) {
	time.Sleep(bucketDelay)
	return b.Bucket.List(ctx, folder)
}

// lose deletes some segments, and every merged index, as when a bucket fails over to an old replica.
func (b *testBucket) lose(t *testing.T, segments ...uint64) {
	require.NoError(t, b.DeleteAll(t.Context(), indexesFolder))
	for _, segment := range segments {
		require.NoError(t, b.DeleteAll(t.Context(), span{segment, 1}.folder()))
	}
}

// named returns the objects whose names begin in some way.
func (b *testBucket) named(prefix string) (names []string) {
	for name := range b.names.Range {
		if text, _ := name.(string); strings.HasPrefix(text, prefix) {
			names = append(names, text)
		}
	}
	slices.Sort(names)
	return names
}

// spoil flips a bit in every 64 bytes of an object.
func (b *testBucket) spoil(t *testing.T, name string) {
	data, err := b.Bucket.Get(t.Context(), name, 0, 1<<30)
	require.NoError(t, err)
	for i := 40; i < len(data); i += 64 {
		data[i] ^= 1
	}
	require.NoError(t, b.Bucket.Put(t.Context(), name, data))
}

// A site is an archive whose tasks run only when a test says so.
type site struct {
	*Archive
	t        testing.TB
	disk     *disk
	sealer   sealer
	auditor  *auditor
	merger   merger
	repairer repairer
	scrubber scrubber
	namer    namer
}

func (s *story) open(t testing.TB, in bucket.Bucket, key string, edits ...func(*Config)) *site {
	x := &site{t: t, disk: &disk{story: s}}
	config := Config{Options: Options{Bucket: in}, Genesis: s.genesis, Chain: x.disk, Key: ledgertest.Key(key), Alarms: alarm.NewBoard(nil, nil)}
	for _, edit := range edits {
		edit(&config)
	}
	x.Archive = New(config)
	x.indexes.Sizes = runs.Sizes{PageEntries: 16, PartPages: 32}
	x.sealer, x.merger, x.repairer = sealer{Archive: x.Archive}, merger{Archive: x.Archive}, repairer{Archive: x.Archive, peers: noPeers{}}
	x.scrubber, x.namer, x.auditor = scrubber{Archive: x.Archive}, namer{Archive: x.Archive}, newAuditor(x.Archive)
	return x
}

// emptied is a gateway with the same key and bucket, and only the story's last block.
func (x *site) emptied() *site {
	fresh := x.disk.open(x.t, x.config.Bucket, "", func(c *Config) { c.Key, c.Lost = x.config.Key, x.config.Lost })
	fresh.disk.first.Store(x.disk.last() + 1)
	fresh.disk.firstHead.Store(x.disk.last() + 1)
	return fresh
}

// restarted is a gateway with the same key and bucket, every head, and the transfers from a height on.
func (x *site) restarted(firstBody uint64) *site {
	fresh := x.emptied()
	fresh.disk.first.Store(firstBody)
	fresh.disk.firstHead.Store(0)
	return fresh
}

// run runs all the tasks until the test ends.
func (x *site) run(peers Peers) *site {
	x.start(peers)
	return x
}

func (x *site) start(peers Peers) (stop func()) {
	var running sync.WaitGroup
	ctx, stop := context.WithCancel(x.t.Context())
	running.Go(func() { _ = x.Run(ctx, peers) })
	x.t.Cleanup(func() {
		running.Wait()
		time.Sleep(time.Minute) // for the requests that were left behind
	})
	return stop
}

// drain takes steps until there is no work, or one fails.
func (x *site) drain(step func(context.Context) (bool, error)) error {
	for {
		x.scrubber.scrubbed = time.Now()
		if worked, err := step(x.t.Context()); !worked || err != nil {
			return err
		}
	}
}

func (x *site) settle() *site {
	x.t.Helper()
	require.NoError(x.t, x.drain(x.sealer.step))
	require.NoError(x.t, x.drain(x.auditor.step))
	require.NoError(x.t, x.drain(x.merger.step))
	return x
}

// repair gives all that is suspected another try, and whatever that casts suspicion on.
func (x *site) repair(peers Peers) {
	x.repairer.peers = peers
	for range 3 {
		time.Sleep(lastRepairRetry)
		for range len(x.table.findings) {
			_, _ = x.repairer.step(x.t.Context()) // the alarms and the reads show what came of it
		}
	}
}

func (x *site) find(id ledger.Hash) (*Found, error) {
	return x.Find(x.t.Context(), id, 0, x.disk.last())
}

// lost returns the segments of the transfers that are not found, and fails if any answer is wrong.
func (x *site) lost() (segments []uint64) {
	x.t.Helper()
	for _, place := range x.disk.places(nil) {
		found, err := x.find(x.disk.id(place))
		if err != nil {
			segments = append(segments, place.Height()/SegmentBlocks)
			continue
		}
		require.NotNil(x.t, found, "it says that there is no transfer at %x", place)
		require.Equal(x.t, place, found.Place)
		require.Equal(x.t, x.disk.blocks[place.Height()].Transfers[place.Position()], found.Transfer)
	}
	return slices.Compact(segments)
}
