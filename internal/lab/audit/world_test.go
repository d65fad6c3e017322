package audit

import (
	"bytes"
	"context"
	"encoding/hex"
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/btcsuite/btcd/txscript/v2"
	"github.com/btcsuite/btcd/wire/v2"
	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/client/api"
	"github.com/tallyport/quillway/internal/lab/history"
	"github.com/tallyport/quillway/ledger"
	"github.com/tallyport/quillway/ledger/codec"
	"github.com/tallyport/quillway/ledger/ledgertest"
)

const (
	accounts, balance = 20, 1000
	worldHeight       = 6
	switchHeight      = 3
	leastFee, fee     = 1, 4
	reserve           = 5
)

// A world is a small network that kept its promises, until a test doctors it.
//
// At each height h, account 0 pays 10 to account 1, and account h+1 pays 5 to a
// new one. Block 3 changes the signers. The first base block anchors block 2,
// the second blocks 3 and 4, and there are seven: so block 4 is just final.
type world struct {
	t       *testing.T
	genesis *ledger.Genesis
	chainID ledger.Hash
	sets    [2]*ledgertest.Signers
	blocks  []*ledger.Block // by height
	served  [2][]api.Block  // by gateway and height
	base    fakeBase
	fork    []ledger.Hash // the heaviest

	records  []*history.Record
	lab      LabRecord
	evidence []api.Evidence
	halted   bool        // of every gateway
	alarms   []api.Alarm // likewise
	gateways uint64      // how many have been started
	balances func(*api.Account)
}

// A plot doctors the world as it is built. Any of its steps may be nil.
type plot struct {
	genesis func(*ledger.Genesis)
	block   func(*world, *ledger.Block) // block 5, before it is signed
	after   func(*world)
}

func dev(i uint64) ledger.Key { return ledger.KeyOf(ledger.DevKey(i)) }

func (w *world) pay(from uint64, to ledger.Key, amount, nonce uint64) ledger.Transfer {
	return ledger.Payment{To: to, Amount: amount, Fee: fee, Nonce: nonce}.Sign(w.chainID, ledger.DevKey(from))
}

func (w *world) setOf(height uint64) *ledgertest.Signers {
	if height > switchHeight {
		return w.sets[1]
	}
	return w.sets[0]
}

func opened() *state {
	return newDevState(accounts, &ledger.DevOpening{Keyed: accounts - 3, Balance: balance}, nil)
}

func newWorld(t *testing.T, p plot) *world {
	w := &world{t: t, base: fakeBase{blocks: map[ledger.Hash][]byte{}}}
	w.sets = [2]*ledgertest.Signers{ledgertest.NewSigners(0, 30, 30, 10, 9, 20, 1), ledgertest.NewSigners(1, 1, 1, 1, 1)}
	w.genesis = w.sets[0].Genesis()
	opening := &ledger.DevOpening{Keyed: accounts - 3, Balance: balance}
	s := newDevState(accounts, opening, nil)
	w.genesis.Settings.MinFee, w.genesis.Settings.Reserve = leastFee, reserve
	w.genesis.Opening = ledger.Opening{Accounts: accounts, Supply: accounts * balance, Root: s.root(), Dev: opening}
	if p.genesis != nil {
		p.genesis(w.genesis)
	}
	w.chainID = w.genesis.ChainID()
	w.blocks = []*ledger.Block{{Head: w.genesis.Tip().Head}}
	for height := uint64(1); height <= worldHeight; height++ {
		b := w.nextBlock(s, height)
		if height == 5 && p.block != nil {
			p.block(w, b)
		}
		b.Count, b.TransferRoot, b.Extras = uint32(len(b.Transfers)), ledger.TransferRoot(b.Transfers), b.HashExtras()
		w.blocks = append(w.blocks, b)
	}
	for _, b := range w.blocks {
		shown := describe(b, w.setOf(b.Height).Sign(w.chainID, b.Head).Certificate)
		w.served[0], w.served[1] = append(w.served[0], shown), append(w.served[1], shown)
	}
	w.fork = []ledger.Hash{w.genesis.Base.Header.Hash()}
	w.remine(1, w.anchor(2).Op())
	w.remine(2, w.anchor(3).Op(), w.anchor(4).Op())
	w.writeHistory()
	if p.after != nil {
		p.after(w)
	}
	return w
}

func (w *world) nextBlock(s *state, height uint64) *ledger.Block {
	signers, ranking, origin := w.setOf(height), w.genesis.Ranking, &w.genesis.Base.Header
	b := &ledger.Block{Transfers: []ledger.Transfer{w.pay(0, dev(1), 10, height-1), w.pay(height+1, dev(100+height), 5, 0)}}
	if height == 1 && w.genesis.Settings.Has(ledger.RefTransfers) {
		byRef := b.Transfers[1].Payment()
		byRef.Ref = ledger.Ref{1}
		b.Transfers[1] = byRef.Sign(w.chainID, ledger.DevKey(height+1))
		var window refWindow
		stub := b.Transfers[1].Stub()
		window.add(height, stub[:], ledger.RefWindow{})
		s.window = window.hash()
	}
	for _, t := range b.Transfers {
		sender := s.change(s.find(t.From()))
		sender.balance, sender.flaggedNonce = sender.balance-t.Cost(), sender.nonce()+1
		if t.HasRef() {
			sender.flaggedNonce |= fencedBit
		}
		s.credit(t.To(), t.Amount())
	}
	s.credit(ledger.NetworkAccount, 2*leastFee)
	s.credit(ranking[0].Key, 2*(fee-leastFee))
	s.seal(height)
	b.Header = ledger.Header{
		Height: height, Parent: w.blocks[height-1].Hash(), Turn: ledger.Turn{Work: origin.Work(), Base: origin.Hash()},
		Producer: ranking[0].Key, StateRoot: s.root(), NextSigners: signers.Set.Hash(), NextSettings: w.genesis.Settings.Hash(),
		Epoch: w.blocks[height-1].NextEpoch(),
	}
	b.Mark = w.blocks[height-1].Mark
	if height == 1 || w.blocks[height-1].Switch != nil {
		w.mandate(b, ranking)
	}
	if height == switchHeight {
		b.SetSwitch(signers.Approve(w.chainID, 1, w.sets[1].Set, &w.genesis.Settings))
	}
	return b
}

func (w *world) mandate(b *ledger.Block, ranking ledger.Ranking, voters ...int) {
	signers := w.setOf(b.Height)
	b.Mandate = &ledger.Mandate{Turn: b.Turn, Ranking: ranking, Epoch: signers.Set.Generation, Signers: signers.Set.Hash()}
	b.Mandate.Certificate = signers.Certify(w.chainID, b.Mandate.Statement(), voters...)
}

func (w *world) certify(height uint64, hash ledger.Hash, voters ...int) ledger.Certificate {
	return w.setOf(height).Certify(w.chainID, ledger.Signing(height, hash), voters...)
}

func (w *world) anchor(height uint64) *ledger.Anchor {
	hash := w.blocks[height].Hash()
	return &ledger.Anchor{Height: height, Hash: hash, Certificate: w.certify(height, hash)}
}

func describe(b *ledger.Block, certificate ledger.Certificate) api.Block {
	shown := api.Block{
		Height: b.Height, Hash: b.Hash().String(), Parent: b.Parent.String(), Producer: b.Producer.String(),
		Header:      hex.EncodeToString(codec.Encode(&b.Header)),
		Signed:      hex.EncodeToString(codec.Encode(&ledger.Signed{Head: b.Head, Certificate: certificate})),
		Certificate: api.Certificate{Signers: certificate.Signers.Indexes(), Signature: hex.EncodeToString(certificate.Signature[:])},
	}
	for _, t := range b.Transfers {
		shown.Transfers = append(shown.Transfers, hex.EncodeToString(t))
	}
	return shown
}

type fakeBase struct {
	blocks map[ledger.Hash][]byte
	tip    ledger.Hash
}

func (f *fakeBase) Tip(context.Context) (ledger.Hash, error) { return f.tip, nil }

func (f *fakeBase) Block(_ context.Context, hash ledger.Hash) ([]byte, error) {
	if f.blocks[hash] == nil {
		return nil, errNotFound
	}
	return f.blocks[hash], nil
}

// remine replaces the base chain from a height up to 7, with these operations in the first new block.
func (w *world) remine(from int, ops ...[]byte) {
	for w.fork = w.fork[:from]; len(w.fork) <= 7; ops = nil {
		w.mine(ops...)
	}
}

func (w *world) mine(ops ...[]byte) {
	var block wire.MsgBlock
	var hashes []ledger.Hash
	for _, op := range append([][]byte{strconv.AppendInt([]byte("coinbase"), int64(len(w.base.blocks)), 10)}, ops...) {
		script, err := txscript.NewScriptBuilder().AddOp(txscript.OP_RETURN).AddData(op).Script()
		require.NoError(w.t, err)
		tx := &wire.MsgTx{TxIn: []*wire.TxIn{{}}, TxOut: []*wire.TxOut{{Value: 100, PkScript: script}}}
		block.Transactions, hashes = append(block.Transactions, tx), append(hashes, ledger.Hash(tx.TxHash()))
	}
	root, _ := ledger.BaseMerkle(hashes, 0)
	bits := w.genesis.Base.EasiestBits
	header := ledger.NewBaseHeader(w.fork[len(w.fork)-1], root, time.Unix(0, 0), bits)
	for nonce := uint32(1); header.CheckWork(bits) != nil; nonce++ {
		header.SetNonce(nonce)
	}
	var raw bytes.Buffer
	require.NoError(w.t, block.Serialize(&raw))
	copy(raw.Bytes(), header[:])
	w.base.blocks[header.Hash()], w.base.tip, w.fork = raw.Bytes(), header.Hash(), append(w.fork, header.Hash())
}

// told adds a request that began after all earlier ones had ended.
func (w *world) told(r history.Record, answer history.Answer) *history.Record {
	atUs := int64(10 * (len(w.records) + 1))
	r.Tries = []history.Try{{Via: len(w.records), SentUs: atUs, AtUs: atUs + 5, Answer: answer}}
	w.records = append(w.records, &r)
	return &r
}

func (w *world) toldOf(op string, t ledger.Transfer, answer history.Answer) *history.Record {
	return w.told(history.Record{Op: op, Client: "wallet", ID: t.ID(w.chainID).String(), Transfer: hex.EncodeToString(t)}, answer)
}

func (w *world) saved(status string, height, depth uint64) history.Answer {
	return history.Answer{Status: status, Height: height, Hash: w.blocks[height].Hash().String(), Depth: depth}
}

func (w *world) toldBalance(client string, height uint64) *history.Record {
	return w.told(history.Record{Op: history.OpRead, Client: client, Account: dev(1).String()}, history.Answer{Height: height, Balance: balance + 10*height})
}

func (w *world) toldStatus(client string, baseHeight, anchored, final uint64) *history.Record {
	answer := w.saved("", worldHeight, 0)
	answer.BaseHeight, answer.BaseHash, answer.AnchoredHeight, answer.FinalHeight = baseHeight, w.fork[baseHeight].String(), anchored, final
	return w.told(history.Record{Op: history.OpStatus, Client: client}, answer)
}

func (w *world) toldBlock(event history.Answer) {
	w.records = append(w.records, &history.Record{Op: history.OpEvent, DueUs: 1, Client: "early subscriber", Kind: api.EventBlock, Event: &event})
}

func (w *world) writeHistory() {
	event := func(kind, id string, answer history.Answer) {
		w.records = append(w.records, &history.Record{Op: history.OpEvent, DueUs: int64(10 * (len(w.records) + 1)), Client: "subscriber", Kind: kind, ID: id, Event: &answer})
	}
	w.records = append(w.records, &history.Record{Op: history.OpStream, Client: "subscriber", Stream: &history.Stream{Accounts: []string{dev(1).String()}}})
	for _, b := range w.blocks[1:] {
		confirmed := w.saved(api.Confirmed, b.Height, 0)
		w.toldOf(history.OpResend, b.Transfers[0], history.Answer{Status: api.Pending})
		w.toldOf(history.OpTransfer, b.Transfers[0], confirmed)
		w.toldBalance("wallet", b.Height)
		event(api.EventTransfer, b.Transfers[0].ID(w.chainID).String(), confirmed)
		event(api.EventBlock, "", confirmed)
		w.lab.Signatures = append(w.lab.Signatures, Signature{"signer-0", b.Height, b.Hash()})
	}
	w.toldOf(history.OpTransfer, w.pay(0, dev(2), 1, 0), history.Answer{Status: api.Rejected})
	w.toldStatus("wallet", 5, 4, 0)
	w.toldStatus("wallet", 6, 4, 2)
	w.toldOf(history.OpLookup, w.blocks[4].Transfers[0], w.saved(api.Anchored, 4, 5))
	w.toldOf(history.OpLookup, w.blocks[4].Transfers[0], w.saved(api.Final, 4, 6))
	w.toldStatus("wallet", 7, 4, 4)
	w.toldBalance("another", 2) // it has seen nothing newer
	event(api.EventFinal, "", w.saved("", 4, 6))
	w.lab.Tips = []Tip{{"signer-0", 5, w.blocks[5].Hash()}}
}

// find returns the first record of an op and kind that names a height.
func (w *world) find(op, kind string, height uint64) *history.Record {
	return w.records[slices.IndexFunc(w.records, func(r *history.Record) bool {
		return r.Op == op && r.Kind == kind && (r.Last().Height == height || r.Event != nil && r.Event.Height == height)
	})]
}

func gatewayKey(number uint64) ledger.Key { return dev(50 + number) }

func (w *world) gateway(blocks []api.Block) string {
	key := gatewayKey(w.gateways)
	w.gateways++
	replayed := opened() // the opening balances are true at height 0
	mux := http.NewServeMux()
	handle := func(pattern string, reply func(*http.Request) any) {
		mux.HandleFunc(pattern, func(out http.ResponseWriter, r *http.Request) {
			// Nobody vouches for these gateways, and the audit must check them all the same.
			if (pattern == "/v1/status" || pattern == "/v1/accounts/{key}") && r.FormValue(api.AllowStale) != "true" {
				out.WriteHeader(http.StatusServiceUnavailable)
				_ = json.NewEncoder(out).Encode(api.NewProblem(api.CodeBehind, "too few signers vouch for it"))
				return
			}
			_ = json.NewEncoder(out).Encode(reply(r))
		})
	}
	handle("/v1/status", func(*http.Request) any {
		tip := blocks[len(blocks)-1]
		return api.Status{ChainID: w.chainID.String(), Height: tip.Height, Hash: tip.Hash, FinalHeight: 4, Halted: w.halted, Alarms: w.alarms, Gateway: key.String()}
	})
	handle("/v1/blocks/{height}", func(r *http.Request) any {
		height, _ := strconv.Atoi(r.PathValue("height"))
		return blocks[height]
	})
	handle("/v1/evidence", func(*http.Request) any { return api.EvidenceList{Evidence: w.evidence} })
	handle("/v1/accounts/{key}", func(r *http.Request) any {
		reply := &api.Account{Balance: replayed.heldAt(ledger.Key(parseHash(r.PathValue("key"))), 0).balance}
		if w.balances != nil {
			w.balances(reply)
		}
		return reply
	})
	server := httptest.NewServer(mux)
	w.t.Cleanup(server.Close)
	return server.URL
}

func (w *world) config() Config {
	path := filepath.Join(w.t.TempDir(), "history.jsonl")
	file, err := history.Create(path)
	require.NoError(w.t, err)
	file.Write(&history.Record{Op: history.OpStart, Run: &history.Run{Version: history.Version, ChainID: w.chainID.String()}})
	for _, r := range slices.Backward(w.records) { // the order of lines means nothing
		file.Write(r)
	}
	file.Write(&history.Record{Op: history.OpEnd})
	require.NoError(w.t, file.Close())
	return Config{
		Genesis: w.genesis, Gateways: []string{w.gateway(w.served[0]), w.gateway(w.served[1])}, Histories: []string{path}, Base: &w.base,
		Lab: func(context.Context) (*LabRecord, error) { return &w.lab, nil },
	}
}
