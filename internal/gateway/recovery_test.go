package gateway

import (
	"encoding/hex"
	"fmt"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/client/api"
	"github.com/tallyport/quillway/internal/finality"
	"github.com/tallyport/quillway/internal/gateway/front"
	"github.com/tallyport/quillway/internal/history"
	"github.com/tallyport/quillway/internal/history/index"
	"github.com/tallyport/quillway/ledger"
	"github.com/tallyport/quillway/ledger/codec"
)

func TestATokenIsNeverAnsweredFromAnOlderState(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	ahead, behind := w.open(), w.open()
	behind.cutOff()
	transfer := w.pay(0, 1, 0)
	w.seal(transfer)
	account := "/v1/accounts/" + key(1).String()
	seen := ahead.get(account).seen

	var refusals []func() answer
	for _, path := range []string{account, account + "/transfers", "/v1/status", "/v1/blocks/1", "/v1/transfers/" + w.id(transfer), "/v1/events", "/v1/tenures"} {
		refusals = append(refusals, later(func() answer { return behind.get(path, seen) }))
	}
	for _, refusal := range append(refusals, func() answer { return behind.send(transfer, "", seen) }) {
		a := refusal()
		require.Equal(t, []any{api.CodeBehind, 503, true, seen}, []any{a.Code, a.Status, a.Retry, a.seen})
	}
	behind.catchUp()
	require.EqualValues(t, openingBalance+10, as[api.Account](behind.get(account, seen)).Balance)
	require.Equal(t, api.CodeMalformed, behind.get(account, "junk").Code)
}

func TestOnlyWhatIsSaidAboutAnchorsWaitsForTheBaseChain(t *testing.T) {
	underBothRules(t, func(t *testing.T, rules func(*ledger.Genesis)) {
		w := newWorld(t, rules)
		ahead, blind := w.open(), w.open()
		old, fresh := w.pay(0, 1, 0), w.pay(0, 1, 1)
		w.seal(old)
		blind.stopBase()
		blind.cutOff()
		w.anchor(1)
		blind.catchUp() // with the mark, if there are any
		anchored := ahead.about(old, "")
		require.Equal(t, api.Anchored, as[api.Transfer](anchored).Status)

		require.Equal(t, api.CodeBehind, blind.send(old, "", anchored.seen).Code)
		balance := blind.get("/v1/accounts/"+key(1).String(), anchored.seen)
		require.Equal(t, []string{"", anchored.seen}, []string{balance.Code, balance.seen})
		reply := later(func() answer { return blind.send(fresh, "?wait=confirmed&timeout=5m", anchored.seen) })
		blind.awaitWaiters(1)
		w.seal(fresh)
		blind.catchUp()
		require.Equal(t, api.Confirmed, as[api.Result](reply()).Status)
	})
}

func TestNothingIsAnsweredWhileCatchingUp(t *testing.T) {
	t.Parallel()
	s := newWorld(t).open()
	s.behind.Store(true)
	s.changed <- struct{}{}
	s.eventually(func() bool { return !s.now().caughtUp })
	for _, path := range []string{"/v1/status", "/v1/accounts/" + key(0).String(), "/v1/blocks/0", "/v1/events", "/readyz"} {
		require.Equal(t, api.CodeCatchingUp, s.get(path).Code, path)
	}
	require.Equal(t, api.CodeCatchingUp, s.send(s.pay(0, 1, 0), "").Code)
	require.Empty(t, s.get("/healthz").Code)
	genesis, err := ledger.ParseGenesis(s.get("/v1/genesis").body)
	require.NoError(t, err)
	require.Equal(t, s.genesis.ChainID(), genesis.ChainID())
}

func TestAHaltedGatewayServesOnlyWhatIsFinal(t *testing.T) {
	t.Parallel()
	s := newWorld(t).open()
	final, doubtful := s.pay(0, 1, 0), s.pay(0, 1, 1)
	s.seal(final)
	s.anchor(6)
	rival := s.signers.Sign(s.genesis.ChainID(), s.draft().Head)
	s.seal(doubtful)
	s.eventually(func() bool {
		s.tracker.Rival(ledger.Key{1}, rival.Anchor())
		return s.tracker.Show([]ledger.Head{rival.Head}) == nil && s.now().view.Halted
	})

	require.Equal(t, api.Final, as[api.Result](s.settle().send(final, "")).Status)
	require.Len(t, as[api.History](s.get("/v1/accounts/"+key(0).String()+"/transfers")).Transfers, 1)
	for _, a := range []answer{
		s.about(doubtful, ""), s.send(doubtful, "?wait=final"), s.send(s.pay(1, 0, 0), "?wait=confirmed"),
		s.get("/v1/blocks/2"), s.get("/v1/accounts/" + key(0).String()), s.get("/readyz"),
	} {
		require.Equal(t, api.CodeHalted, a.Code)
	}
	require.Equal(t, "rival_chain", as[api.Status](s.get("/v1/status")).Alarms[0].Kind)
	require.Len(t, as[api.EvidenceList](s.get("/v1/evidence")).Evidence[0].Convicted, 3)
}

// halt shows the site a rival of one of its blocks.
func (s *site) halt(rival ledger.Signed) {
	s.eventually(func() bool {
		s.tracker.Rival(ledger.Key{1}, rival.Anchor())
		return s.tracker.Show([]ledger.Head{rival.Head}) == nil && s.now().view.Halted
	})
}

// The rival pays one transfer, and this gateway's own block another with that nonce. Either may turn out to be the chain's.
func TestAHaltedGatewayRulesNoTransferOut(t *testing.T) {
	t.Parallel()
	s := newWorld(t).open()
	s.seal()
	s.anchor(ledger.FinalDepth)
	outrun, expiring := s.pay(0, 1, 0), s.pay(3, 1, 0, func(p *ledger.Payment) { p.ValidUntil = s.world.chain.Tip().Height + 1 })
	rival := s.signers.Sign(s.genesis.ChainID(), s.draft(outrun, expiring).Head)
	s.seal(s.pay(0, 2, 0))
	s.halt(rival)
	s.settle()

	batch := api.BatchRequest{Transfers: []string{hex.EncodeToString(outrun), hex.EncodeToString(expiring)}}
	results := as[api.BatchReply](s.post("/v1/transfers/batch", batch)).Results
	for _, code := range []string{s.send(outrun, "").Code, s.send(expiring, "").Code, results[0].Code, results[1].Code} {
		require.Equal(t, api.CodeHalted, code)
	}
}

// An operator who moves a gateway to the rival's chain leaves it a record of a rival that is now its own block.
func TestNobodyIsConvictedOfSigningTheGatewaysOwnBlock(t *testing.T) {
	t.Parallel()
	s := newWorld(t).open()
	s.seal()
	evidence, err := s.describeRival(finality.Rival{Anchor: s.blocks.Tip().Anchor()})
	require.NoError(t, err)
	require.Empty(t, evidence.Convicted)
}

func TestAHaltedGatewayDoesNotAnswerATokenFromAnOlderState(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	ahead, halted := w.open(), w.open()
	rival := w.signers.Sign(w.genesis.ChainID(), w.draft().Head)
	w.seal(w.pay(0, 1, 0))
	w.eventually(func() bool {
		halted.tracker.Rival(ledger.Key{1}, rival.Anchor())
		return halted.tracker.Show([]ledger.Head{rival.Head}) == nil && halted.now().view.Halted
	})
	halted.cutOff()
	w.seal()
	require.Equal(t, api.CodeHalted, halted.get("/v1/status", ahead.get("/v1/status").seen).Code)
	require.NotEmpty(t, as[api.Status](halted.get("/v1/status")).Alarms)
}

func TestAGatewayThatIsBehindDoesNotAnswerBecauseHeadsAreWithheld(t *testing.T) {
	t.Parallel()
	s := newWorld(t).open()
	s.behind.Store(true)
	s.cutOff()
	s.seal()
	signed, err := s.world.chain.Signed(1)
	require.NoError(t, err)
	var everyone []ledger.Key
	for _, signer := range s.genesis.Signers.Signers {
		everyone = append(everyone, signer.Key)
	}
	s.anchor(1)
	s.eventually(func() bool { return s.tracker.Lacking(signed.Hash(), everyone) == nil && s.now().view.Halted })
	require.Equal(t, api.CodeCatchingUp, s.get("/v1/status").Code)
}

// flipBytes damages every file in a folder whose name contains some text, and reports whether there was one.
func flipBytes(t *testing.T, disk vfs.FS, dir, text string, offset int64) (found bool) {
	names, err := disk.List(dir)
	require.NoError(t, err)
	for _, name := range names {
		if strings.Contains(name, text) {
			file, err := disk.OpenReadWrite(disk.PathJoin(dir, name), vfs.WriteCategoryUnspecified)
			require.NoError(t, err)
			_, err = file.WriteAt([]byte("damage"), offset)
			require.NoError(t, err)
			require.NoError(t, file.Close())
			found = true
		}
	}
	return found
}

const firstPart = "gateway/index/000000000001"

// savedSite has some transfers in its first block, far from the tip, and its index on disk.
func savedSite(t *testing.T) (*site, []ledger.Transfer) {
	s := newWorld(t).open()
	var transfers []ledger.Transfer
	for nonce := range uint64(300) {
		transfers = append(transfers, s.pay(0, 1, nonce))
	}
	s.seal(transfers...)
	for range 8 {
		s.seal()
	}
	s.settle().stop()
	x, err := index.Open(s.disk, "gateway/index", 1_000_000, s.config.Log)
	require.NoError(t, err)
	for height := x.Height() + 1; height <= s.blocks.Tip().Height; height++ {
		block, err := s.world.chain.Block(height)
		require.NoError(t, err)
		var ids []ledger.Hash
		for _, transfer := range block.Transfers {
			ids = append(ids, transfer.ID(s.chainID))
		}
		require.NoError(t, x.Add(block, ids))
	}
	require.NoError(t, x.Flush())
	x.Close()
	return s, transfers
}

func TestALostOrDamagedIndexIsRebuiltAndNeverMisleads(t *testing.T) {
	t.Parallel()
	for name, harm := range map[string]func(*testing.T, vfs.FS){
		"intact":           func(*testing.T, vfs.FS) {},
		"lost":             func(t *testing.T, disk vfs.FS) { require.NoError(t, disk.RemoveAll("gateway")) },
		"damaged table":    func(t *testing.T, disk vfs.FS) { require.True(t, flipBytes(t, disk, firstPart, ".index-", 100)) },
		"damaged all over": func(t *testing.T, disk vfs.FS) { require.True(t, flipBytes(t, disk, firstPart, "", 10)) },
		"older chain":      func(t *testing.T, disk vfs.FS) { require.NoError(t, disk.RemoveAll("chain")) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			old, transfers := savedSite(t)
			harm(t, old.disk)
			s := old.openOn(old.disk)
			answered := func(ask func() answer) (a answer) {
				s.eventually(func() bool { a = ask(); return !a.Retry })
				return a
			}
			history := answered(func() answer { return s.get("/v1/accounts/" + key(1).String() + "/transfers?limit=1000") })
			require.Len(t, as[api.History](history).Transfers, len(transfers))
			for _, transfer := range transfers {
				require.EqualValues(t, 1, as[api.Result](answered(func() answer { return s.send(transfer, "") })).Height)
			}
		})
	}
}

func TestConfirmationsGoOnWhileTheIndexIsStuck(t *testing.T) {
	t.Parallel()
	old, transfers := savedSite(t)
	s := old.openOn(old.disk, func(g *Gateway) {
		require.NoError(t, g.store.Index().Check(old.blocks.Tip().Height, func(uint64, ledger.Hash) bool { return false }))
		require.True(t, flipBytes(t, old.disk, "chain/bodies", ".log", 5000))
	})
	require.Equal(t, api.CodeCatchingUp, s.send(transfers[0], "").Code, "it cannot tell confirmed from nonce_used")
	require.Equal(t, api.CodeCatchingUp, s.get("/readyz").Code)

	fresh := s.pay(1, 2, 0)
	reply := later(func() answer { return s.send(fresh, "?wait=confirmed&timeout=5m") })
	s.eventually(func() bool { return s.outbox.Len() == 1 })
	s.seal(fresh)
	require.Equal(t, api.Confirmed, as[api.Result](reply()).Status)
	require.Zero(t, s.store.Index().Height())

	block, err := s.world.chain.Block(1)
	require.NoError(t, err)
	require.NoError(t, s.blocks.RepairBody(block))
	require.EqualValues(t, 1, as[api.Result](s.settle().send(transfers[0], "")).Height)
}

func TestADamagedTransferIsNeverShown(t *testing.T) {
	t.Parallel()
	old, _ := savedSite(t)
	s := old.openOn(old.disk).settle()
	require.True(t, flipBytes(t, s.disk, "chain/bodies", ".log", 5000))
	history := s.get("/v1/accounts/" + key(1).String() + "/transfers?order=oldest")
	require.Equal(t, []any{api.CodeUnavailable, true}, []any{history.Code, history.Retry})
	require.NotEmpty(t, s.blocks.Damaged(), "the chain is to fetch it again")
}

// Few old base blocks are in memory, and which ones is left to chance, so this asks about many.
func TestABaseBlockThatCannotBeReadIsNotCalledOrphanedNorItsAnchorAbsent(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	var transfers []ledger.Transfer
	w.marksWait = true
	for nonce := range uint64(30) {
		transfers = append(transfers, w.pay(0, 1, nonce))
		w.seal(transfers[nonce])
		w.anchor(1)
	}
	w.mine(400)
	w.seal()
	var away atomic.Bool
	s := w.openOn(errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileReadAt && strings.HasPrefix(op.Path, "base") && away.Load() {
			return syscall.EIO
		}
		return nil
	}))).settle()
	s.eventually(func() bool { return s.now().view.FinalHeight == uint64(len(transfers)) })
	s.stopBase()
	for i := range uint64(4000) { // which pushes the oldest out of memory
		require.NotNil(t, s.now().view.Fork.At(w.miner.Tip().Height-i%390))
	}
	away.Store(true)

	refused := 0
	right := func(path string, wrong ...string) {
		a := s.get(path)
		if a.Code != "" {
			require.Equal(t, api.CodeUnavailable, a.Code, path)
			refused++
		}
		for _, text := range wrong {
			assert.False(t, strings.Contains(string(a.body), text), "%s has %s", path, text)
		}
	}
	right("/v1/tenures", `"orphaned":true`)
	require.Equal(t, api.CodeUnavailable, s.get("/v1/base?limit=200").Code)
	for _, transfer := range transfers {
		right("/v1/transfers/"+w.id(transfer)+"/receipt", `"status":"confirmed"`)
		found := as[api.Transfer](s.about(transfer, ""))
		require.Equal(t, api.Final, found.Status)
		require.GreaterOrEqual(t, found.Depth, uint64(ledger.FinalDepth))
		if a := s.get(fmt.Sprint("/v1/blocks/", found.Height)); a.Code != api.CodeUnavailable {
			require.Equal(t, found.Depth, as[api.Block](a).Depth)
			require.NotNil(t, as[api.Block](a).Anchor)
		}
	}
	require.Positive(t, refused)
	if a := s.get("/v1/accounts/" + key(1).String() + "/receipts?status=final"); a.Code != api.CodeUnavailable { // or it ends early
		data, err := hex.DecodeString(as[api.Bundle](a).Bundle)
		require.NoError(t, err)
		var bundle ledger.Bundle
		require.NoError(t, codec.Decode(data, &bundle))
		for _, block := range bundle.Blocks {
			require.NotNil(t, block.Settlement, "block %d", block.Header.Height)
		}
	}
}

func TestAResumedStreamHearsOfNoReorgBecauseItsBaseBlockCannotBeRead(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	var away atomic.Bool
	s := w.openOn(errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileReadAt && strings.HasPrefix(op.Path, "base") && away.Load() {
			return syscall.EIO
		}
		return nil
	})))
	w.seal()
	w.anchor(1)
	old := w.miner.Tip().Hash
	s.settle().eventually(func() bool { return s.now().view.AnchoredHeight == 1 })
	shown := s.now().view
	w.mine(400)
	s.settle().eventually(func() bool { return s.now().view.Fork.Tip().Hash == w.miner.Tip().Hash })
	s.stopBase()
	s.eventually(func() bool { // a task of the node's own may read the block back in, until the disk is away
		away.Store(false)
		for i := range uint64(4000) { // which pushes the oldest out of memory
			require.NotNil(t, s.now().view.Fork.At(w.miner.Tip().Height-i%390))
		}
		away.Store(true)
		return s.node.Base().Lookup(old) == nil
	})

	resumed := &stream{request: s.newRequest(new(front.Request)), baseTip: old}
	resumed.sendMissedReorg(s.now().view)
	require.Empty(t, string(resumed.part))
	require.Equal(t, history.ErrBaseUnread, resumed.err)

	for name, send := range map[string]func(*stream, *finality.View){"a new stream": (*stream).sendAnchors, "one that lagged": (*stream).sendReorg} {
		st := &stream{request: resumed.request, shown: shown}
		send(st, s.now().view)
		require.Empty(t, string(st.part), name)
		require.Equal(t, history.ErrBaseUnread, st.err, name)
	}
	for _, path := range []string{"/v1/blocks/1", "/v1/blocks"} {
		a := s.get(path)
		require.Equal(t, []any{api.CodeUnavailable, true}, []any{a.Code, a.Retry}, "%s is not to be given without its anchor", path)
	}
}
