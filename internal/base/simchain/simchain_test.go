package simchain

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/internal/base"
	"github.com/tallyport/quillway/internal/lab/control"
	"github.com/tallyport/quillway/ledger"
	"github.com/tallyport/quillway/ledger/ledgertest"
)

// rig is a Chain behind its two servers.
type rig struct {
	*testing.T
	config  Config
	chain   *Chain
	url     string
	control *Control
}

func newConfig(t testing.TB, interval time.Duration) Config {
	genesis := ledgertest.NewSigners(0, 1).Genesis()
	genesis.Base = NewGenesis(interval)
	return Config{Genesis: genesis, Dir: t.TempDir()}
}

func newRig(t *testing.T, interval time.Duration) *rig {
	r := &rig{T: t, config: newConfig(t, interval)}
	var err error
	r.chain, err = Open(r.config)
	require.NoError(t, err)
	server := httptest.NewServer(r.chain.Handler())
	dir, err := os.MkdirTemp("", "base") // a test's own folder has too long a name for a socket
	require.NoError(t, err)
	socket := filepath.Join(dir, "control")
	listener, err := net.Listen("unix", socket)
	require.NoError(t, err)
	go func() { _ = http.Serve(listener, r.chain.ControlHandler()) }()
	t.Cleanup(func() { server.Close(); _, _, _ = listener.Close(), r.chain.Close(), os.RemoveAll(dir) })
	r.url, r.control = server.URL, NewControl(control.Transport(socket))
	r.run(r.chain.Run)
	return r
}

func (r *rig) run(work func(context.Context) error) {
	done := make(chan error)
	go func() { done <- work(r.Context()) }()
	r.Cleanup(func() { require.NoError(r, <-done) })
}

func (r *rig) follow(name string) *base.Follower {
	f, err := base.Open(base.Config{FS: vfs.NewMem(), Dir: "base", Genesis: r.config.Genesis, Source: NewClient(r.url, name)})
	require.NoError(r, err)
	r.run(f.Run)
	return f
}

func (r *rig) eventually(condition func() bool) {
	r.Helper()
	require.Eventually(r, condition, time.Minute, time.Millisecond)
}

func (r *rig) agrees(f *base.Follower) {
	r.Helper()
	r.eventually(func() bool { return f.Fork().Tip().Hash == r.chain.Tip().Hash })
}

// post has three producers bid for a height, and each post an anchor.
func (r *rig) post(height uint64) {
	for i, name := range []string{"a", "b", "c"} {
		bid := ledger.NewCommitment(r.config.Genesis.ChainID(), ledgertest.Key(name), name, 100, height)
		anchor := ledger.Anchor{Height: 10*height + uint64(i), Certificate: ledger.Certificate{Signers: ledger.NewBitmap(1)}}
		require.NoError(r, NewClient(r.url, name).Post(r.Context(), bid.Op(), bid.Burn))
		require.NoError(r, NewClient(r.url, name).Post(r.Context(), anchor.Op(), 0))
	}
}

func (r *rig) mine(blocks int) *base.Block {
	for range blocks {
		r.post(r.chain.Tip().Height + 1)
		require.NoError(r, r.control.Mine(r.Context()))
	}
	return r.chain.Tip()
}

func (r *rig) history() (history []Shown) {
	response, err := http.Get(r.url + "/v1/history")
	require.NoError(r, err)
	defer response.Body.Close()
	for lines := json.NewDecoder(response.Body); lines.More(); {
		history = append(history, Shown{})
		require.NoError(r, lines.Decode(&history[len(history)-1]))
	}
	return history
}

func TestAReorgDropsTheAnchorsAndElectsOthers(t *testing.T) {
	r := newRig(t, time.Hour)
	f := r.follow("node")
	for _, depth := range []int{1, 2, 3, 8} {
		old := r.mine(depth + 1)
		r.agrees(f)
		r.post(old.Height + 1)
		reorg, err := r.control.Reorg(t.Context(), depth)
		require.NoError(t, err)
		r.agrees(f)

		require.Len(t, reorg.Orphaned, depth)
		require.Equal(t, old.Height+1, f.Fork().Tip().Height)
		require.NotEqual(t, old.Ranking[0], f.Fork().Tip().Ranking[0])
		require.Empty(t, f.Fork().Tip().Anchors)
		for _, orphan := range reorg.Orphaned {
			replacement := f.Fork().At(orphan.Height)
			require.False(t, f.Fork().Contains(orphan.Hash))
			require.Equal(t, 10*orphan.Height+2, orphan.AnchoredHeight)
			require.Empty(t, replacement.Anchors)
			require.NotEqual(t, orphan.Winner, replacement.Ranking[0].Key)
		}
	}
	newcomer := r.follow("newcomer")
	r.agrees(newcomer)
	require.Equal(t, f.Fork().Tip(), newcomer.Fork().Tip())
}

func TestAFaultThatCannotBeginIsAnError(t *testing.T) {
	r := newRig(t, time.Hour)
	r.mine(2)
	_, err := r.control.Reorg(t.Context(), 3)
	require.ErrorContains(t, err, "at base height 2")
	require.Error(t, r.control.Withhold(t.Context(), 0))
	require.Error(t, r.control.LateCommit(t.Context(), -1))
	require.Error(t, r.control.Split(t.Context(), [][]string{{"a"}}, time.Hour))
}

func TestThePublicServerHasNoControls(t *testing.T) {
	r := newRig(t, time.Hour)
	require.Error(t, call(t.Context(), http.DefaultClient, r.url+"/mine", Order{}, new(any)))
	require.Empty(t, r.history())
}

func TestWithheldBlocksAppearTogether(t *testing.T) {
	r := newRig(t, time.Hour)
	require.NoError(t, r.control.Withhold(t.Context(), 3))
	require.Zero(t, r.mine(2).Height)
	require.Empty(t, r.history())
	before := time.Now().UnixMilli()
	tip := r.mine(1)
	require.EqualValues(t, 3, tip.Height)
	require.Empty(t, tip.Anchors, "they were in the first withheld block")
	require.GreaterOrEqual(t, r.history()[0].ShownMillis, before)
	require.EqualValues(t, 4, r.mine(1).Height)
}

func TestLateCommitmentsLandOneBlockLateAndExtendTheTenure(t *testing.T) {
	r := newRig(t, time.Hour)
	winner := r.mine(1).Ranking[0]
	require.NoError(t, r.control.LateCommit(t.Context(), 2))
	for _, commitments := range []int{0, 3} {
		b := r.mine(1)
		require.Equal(t, winner, b.Ranking[0])
		require.Len(t, b.Anchors, 3)
		require.Len(t, b.Commitments, commitments)
		for _, m := range b.Commitments {
			require.Equal(t, b.Height-1, m.BaseHeight)
		}
	}
	require.Len(t, r.mine(1).Commitments, 6)
}

func TestSidesOfASplitSeeDifferentTipsUntilItEnds(t *testing.T) {
	r := newRig(t, time.Hour)
	left, right := r.follow("left"), r.follow("right")
	sides := [][]string{{"left"}, {"right"}}
	r.post(1)
	require.NoError(t, r.control.Split(t.Context(), sides, time.Hour))
	r.mine(2)
	r.agrees(left)
	r.eventually(func() bool { return right.Fork().Tip().Height == 3 })
	require.Zero(t, left.Fork().Shared(right.Fork()))
	require.NotEqual(t, left.Fork().Tip().Ranking[0], right.Fork().Tip().Ranking[0])
	require.Len(t, r.history(), 6)

	require.NoError(t, r.control.Split(t.Context(), sides, time.Millisecond))
	r.agrees(right)
}

func TestBlocksComeByThemselvesExceptInAHalt(t *testing.T) {
	r := newRig(t, 5*time.Millisecond)
	r.eventually(func() bool { return r.chain.Tip().Height >= 3 })
	require.NoError(t, r.control.Halt(t.Context(), time.Hour))
	halted := r.chain.Tip()
	r.chain.tick(t.Context())
	require.Same(t, halted, r.chain.Tip())
	require.NoError(t, r.control.Halt(t.Context(), 0))
	r.eventually(func() bool { return r.chain.Tip().Height > halted.Height })
}

func TestARestartKeepsEveryForkAndDropsATornLine(t *testing.T) {
	r := newRig(t, time.Hour)
	r.mine(4)
	_, err := r.control.Reorg(t.Context(), 2)
	require.NoError(t, err)
	_, err = r.chain.file.WriteString(`{"height":6,"ha`)
	require.NoError(t, err)

	tip, history := r.chain.Tip(), r.history()
	require.Len(t, history, 7)
	for range 2 {
		again, err := Open(r.config)
		require.NoError(t, err)
		require.Equal(t, tip, again.Tip())
		require.Equal(t, history, again.History(0))
		require.NoError(t, again.Mine(t.Context()))
		tip, history = again.Tip(), again.History(0)
		require.NoError(t, again.Close())
	}
	_, err = Open(Config{Genesis: newConfig(t, time.Hour).Genesis, Dir: r.config.Dir})
	require.ErrorContains(t, err, "another genesis")
}

func TestTheMempoolIsBoundedForEachClientAndFitsInABlock(t *testing.T) {
	r := newRig(t, time.Hour)
	post := func(client, i int) error {
		op := fmt.Appendf(nil, "%*d", base.MaxOpBytes, client*maxWaiting+i)
		return r.chain.Source(fmt.Sprint(client)).Post(t.Context(), op, 0)
	}
	for client := range maxWaiting / maxWaitingPerClient {
		for i := range maxWaitingPerClient {
			require.NoError(t, post(client, i))
		}
		require.ErrorIs(t, post(client, maxWaitingPerClient), ErrFull)
		require.NoError(t, post(client, 0), "it is waiting already")
	}
	require.ErrorIs(t, post(99, 0), ErrFull)
	require.NoError(t, r.chain.Mine(t.Context()))
	require.NoError(t, post(99, 0))
}

func TestJunkCannotKeepAFundedProducersAnchorOut(t *testing.T) {
	config, successor := newConfig(t, time.Hour), ledgertest.Key("successor")
	chain, err := Open(Config{Genesis: config.Genesis, Funded: []ledger.Key{ledger.KeyOf(successor)}})
	require.NoError(t, err)
	source := chain.Source("the successor's name, which anyone can use")
	for i := range maxWaitingPerClient {
		require.NoError(t, source.Post(t.Context(), fmt.Append(nil, "junk ", i), 0))
	}
	stranger := ledger.NewPosting(config.Genesis.ChainID(), ledgertest.Key("stranger"), ledger.Anchor{Height: 1}, chain.Tip().Height)
	require.ErrorIs(t, source.Post(t.Context(), stranger.Op(), 0), ErrFull)
	funded := ledger.NewPosting(config.Genesis.ChainID(), successor, ledger.Anchor{Height: 1}, chain.Tip().Height)
	require.NoError(t, source.Post(t.Context(), funded.Op(), 0))
}

// Whoever sees a producer's operation before it is mined can post it again with any burn.
func TestReplaysOfAWaitingOperationCannotFillItsProducersRoom(t *testing.T) {
	genesis, key := newConfig(t, time.Hour).Genesis, ledgertest.Key("successor")
	for _, burn := range []uint64{0, 7} {
		chain, err := Open(Config{Genesis: genesis, Funded: []ledger.Key{ledger.KeyOf(key)}})
		require.NoError(t, err)
		op := func(height uint64) []byte {
			if burn > 0 {
				return new(ledger.NewCommitment(genesis.ChainID(), key, "here", burn, chain.Tip().Height+height)).Op()
			}
			return new(ledger.NewPosting(genesis.ChainID(), key, ledger.Anchor{Height: height}, chain.Tip().Height)).Op()
		}
		source, first := chain.Source("the successor's name, which anyone can use"), op(1)
		require.NoError(t, source.Post(t.Context(), first, burn))
		for other := uint64(0); err == nil; other++ {
			err = source.Post(t.Context(), first, other)
		}
		require.ErrorIs(t, err, ErrFull)
		require.NoError(t, source.Post(t.Context(), op(2), burn))
	}
}

// A power loss can keep the end of a write that was not synced, and leave zeros before it.
func TestARestartDropsLastLinesWithAHoleAndRefusesOlderDamage(t *testing.T) {
	r := newRig(t, time.Hour)
	r.mine(ledger.FinalDepth + 1)
	whole, err := os.ReadFile(filepath.Join(r.config.Dir, historyName))
	require.NoError(t, err)
	reopen := func(holeAt int) (*Chain, error) {
		dir, data := t.TempDir(), slices.Clone(whole)
		clear(data[holeAt : holeAt+10])
		require.NoError(t, os.WriteFile(filepath.Join(dir, historyName), data, 0o600))
		return Open(Config{Genesis: r.config.Genesis, Dir: dir})
	}
	again, err := reopen(len(whole) - 50)
	require.NoError(t, err)
	require.Equal(t, r.chain.Tip().Height-1, again.Tip().Height)
	require.NoError(t, again.Close())
	_, err = reopen(20)
	require.ErrorContains(t, err, "is damaged")
}

// Zeros wipe out the ends of lines too, so the file alone cannot say how many blocks they hide.
func TestARestartTakesBackNoFinalBlockForZerosAndErasesNothing(t *testing.T) {
	r := newRig(t, time.Hour)
	r.mine(3 * ledger.FinalDepth)
	path := filepath.Join(r.config.Dir, historyName)
	whole, err := os.ReadFile(path)
	require.NoError(t, err)
	for _, blank := range [][2]int{{0, len(whole)}, {len(whole) / 2, len(whole)}, {len(whole) / 2, len(whole) - 50}} {
		data := slices.Clone(whole)
		clear(data[blank[0]:blank[1]])
		require.NoError(t, os.WriteFile(path, data, 0o600))
		again, err := Open(r.config)
		if err == nil {
			t.Fatalf("it went back from block %d to %d", r.chain.Tip().Height, again.Tip().Height)
		}
		require.ErrorContains(t, err, "is damaged")
		left, err := os.ReadFile(path)
		require.NoError(t, err)
		require.Equal(t, data, left)
	}
	for _, size := range []int{0, bytes.IndexByte(whole, '\n') + 1} {
		require.NoError(t, os.WriteFile(path, whole[:size], 0o600))
		_, err := Open(r.config)
		require.ErrorContains(t, err, "is damaged", "it was cut at the end of a line")
	}
	// A long write that was never synced is no such thing.
	require.NoError(t, os.WriteFile(path, append(whole, make([]byte, 1<<20)...), 0o600))
	again, err := Open(r.config)
	require.NoError(t, err)
	require.Equal(t, r.chain.Tip().Hash, again.Tip().Hash)
	require.NoError(t, again.Close())
}

// After a failed sync, Linux goes on showing the lines and never writes them. A restart shows their blocks to every node.
func TestARestartWritesTheHistoryAgain(t *testing.T) {
	r := newRig(t, time.Hour)
	r.mine(2)
	path := filepath.Join(r.config.Dir, historyName)
	require.NoError(t, os.Chtimes(path, time.Time{}, time.Unix(1, 0)))
	again, err := Open(r.config)
	require.NoError(t, err)
	require.NoError(t, again.Close())
	info, err := os.Stat(path)
	require.NoError(t, err)
	require.Greater(t, info.ModTime().Unix(), int64(1))
}

func FuzzPost(f *testing.F) {
	genesis := newConfig(f, time.Hour).Genesis
	f.Add(`{"op":"515761ff","burn":"5"}`)
	f.Add(`{"op":"","burn":"18446744073709551615"}`)
	f.Fuzz(func(t *testing.T, body string) {
		chain, err := Open(Config{Genesis: genesis})
		require.NoError(t, err)
		chain.Handler().ServeHTTP(httptest.NewRecorder(), httptest.NewRequest(http.MethodPost, "/v1/ops", strings.NewReader(body)))
		require.NoError(t, chain.Mine(t.Context()))
	})
}

// A node trusts the simulator's tip however old it is, so that answer must come from the simulator.
func TestACacheCannotAnswerForASimulatorThatIsOutOfReach(t *testing.T) {
	r := newRig(t, time.Hour)
	var cutOff atomic.Bool
	var cache sync.Map
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
		if !cutOff.Load() {
			reply := httptest.NewRecorder()
			r.chain.Handler().ServeHTTP(reply, request)
			cache.Store(request.URL.String(), reply.Body.Bytes())
		}
		if body, kept := cache.Load(request.URL.String()); kept {
			_, _ = w.Write(body.([]byte))
		} else {
			w.WriteHeader(http.StatusBadGateway)
		}
	}))
	defer proxy.Close()
	client := NewClient(proxy.URL, "node")
	_, _, err := client.Tip(t.Context(), ledger.Hash{})
	require.NoError(t, err)
	cutOff.Store(true)
	_, _, err = client.Tip(t.Context(), ledger.Hash{})
	require.Error(t, err)
}
