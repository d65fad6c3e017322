package clienttest

import (
	"cmp"
	"encoding/hex"
	"encoding/json"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/tallyport/quillway/client/api"
	"github.com/tallyport/quillway/ledger"
	"github.com/tallyport/quillway/ledger/codec"
)

// tick is how often a waiting request looks for news.
const tick = 10 * time.Millisecond

// maxTipAge is the age at which clients begin to doubt a proof.
const maxTipAge = 10 * time.Second

var errNotFound = api.NewProblem(api.CodeNotFound, "there is no such thing")

// ServeHTTP is an honest gateway, with the routes that the shipped clients use but for the stream of events.
func (n *Network) ServeHTTP(w http.ResponseWriter, request *http.Request) {
	n.mu.Lock()
	defer n.mu.Unlock()
	query, path := request.URL.Query(), strings.Split(request.URL.Path+"///", "/")
	subject := path[3]
	var key ledger.Key
	_ = key.UnmarshalText([]byte(subject)) // an account or an id, on the routes that have one
	var reply any = errNotFound
	switch route := request.Method + " " + path[2] + "/" + path[4]; route {
	case "POST transfers/":
		reply = n.submit(request, subject == "batch")
	case "GET transfers/", "GET transfers/receipt":
		if at, ok := n.places[ledger.Hash(key)]; ok && route == "GET transfers/" {
			reply = n.entry(at)
		} else if ok {
			reply = api.Receipt{Receipt: n.receipt(at, query)}
		}
	case "GET accounts/":
		reply = n.account(key, query)
	case "GET accounts/opening":
		if opening := n.blocks[0].state; opening.find(key) >= 0 {
			proof, _ := opening.prove(opening.find(key))
			data, _ := proof.MarshalBinary() // its size is fixed
			reply = api.Opening{Balance: opening.get(key).Balance, Proof: hex.EncodeToString(data)}
		}
	case "GET accounts/transfers":
		reply = n.history(key, query)
	case "GET accounts/receipts":
		reply = n.receipts(key, query)
	case "GET accounts/refs":
		reply = n.winner(key, path[5], query)
	case "GET blocks/":
		if height := number(subject); height <= n.tip.Height {
			reply = n.block(height, query)
		}
	case "GET blocks/path":
		if height, to := number(subject), number(query.Get("to")); height < to && to <= n.tip.Height {
			reply = n.blockPath(height, to)
		}
	case "GET genesis/":
		reply = n.Genesis
	case "GET status/":
		reply = api.Status{ChainID: n.Genesis.ChainID().String(), Height: n.tip.Height, TimeMs: n.tip.TimeMillis, RuleVersion: n.tip.Settings.RuleVersion}
	case "GET present/":
		reply = n.present(query)
	case "GET signers/":
		reply = n.signerHistory(query)
	case "GET lineage/":
		_, switches := n.attest(n.tip.Height, query)
		limit, _ := strconv.Atoi(query.Get("limit"))
		reply = api.Lineage{Switches: hex.EncodeToString(codec.Encode(new(switches[:min(len(switches), cmp.Or(limit, api.LineagePage))])))}
	case "GET settings/":
		reply = n.settings(query)
	case "GET tenures/":
		reply = n.tenures()
	}
	Reply(w, reply)
}

// number returns 0 for a parameter that is absent.
func number(text string) uint64 {
	value, _ := strconv.ParseUint(text, 10, 64)
	return value
}

// submit lets go of n.mu while it waits.
func (n *Network) submit(request *http.Request, isBatch bool) any {
	var body struct {
		api.SubmitRequest
		api.BatchRequest
	}
	if err := json.NewDecoder(request.Body).Decode(&body); err != nil {
		return api.NewProblem(api.CodeMalformed, err.Error())
	} else if api.NamesOtherPrices(request.Header.Get("Accept"), n.tip.NextSettings) {
		return api.ErrOtherPrices
	} else if !isBatch {
		body.Transfers = []string{body.Transfer}
	}
	var transfers []ledger.Transfer
	for _, text := range body.Transfers {
		data, _ := hex.DecodeString(text) // what is cut short does not parse
		t, err := ledger.ParseTransfer(data)
		if err != nil || !t.Verify(n.Genesis.ChainID()) && (!t.IsRow() || n.result(t).Status != api.Confirmed) {
			return api.NewProblem(api.CodeBadSignature, "a transfer is not signed for this chain")
		}
		transfers = append(transfers, t)
		if n.isPending(t) {
			n.pool = append(n.pool, t)
		}
	}
	query := request.URL.Query()
	timeout, _ := time.ParseDuration(query.Get("timeout")) // with none it does not wait
	for end := time.Now().Add(timeout); slices.ContainsFunc(transfers, n.isPending) && time.Now().Before(end) && request.Context().Err() == nil; {
		if time.Since(n.sealedAt) >= n.Interval && slices.ContainsFunc(n.pool, func(t ledger.Transfer) bool { return n.obstacle(n.state(), t) == "" }) {
			n.seal(nil)
			continue
		}
		n.mu.Unlock()
		time.Sleep(tick)
		n.mu.Lock()
	}
	var batch api.BatchReply
	var confirmed []place
	for _, t := range transfers {
		batch.Results = append(batch.Results, n.result(t))
		if at, ok := n.places[t.ID(n.Genesis.ChainID())]; ok && query.Get("proof") == "true" {
			confirmed = append(confirmed, at)
		}
	}
	switch result := batch.Results[0]; {
	case isBatch && confirmed != nil:
		batch.Bundle = n.bundle(confirmed, query)
	case isBatch:
	case result.Code != "":
		return api.NewProblem(result.Code, result.Detail)
	case confirmed != nil:
		result.Receipt = n.receipt(confirmed[0], query)
		return result
	default:
		return result
	}
	return batch
}

func (n *Network) isPending(t ledger.Transfer) bool { return n.result(t).Status == api.Pending }

func (n *Network) result(t ledger.Transfer) api.Result {
	id := t.ID(n.Genesis.ChainID())
	if at, ok := n.places[id]; ok {
		return api.Result{ID: id.String(), Status: api.Confirmed, Height: at.height}
	}
	code := n.obstacle(n.state(), t)
	if code == "" || code == api.CodeNonceTooFar {
		return api.Result{ID: id.String(), Status: api.Pending, WaitingFor: "block"}
	}
	return api.Result{ID: id.String(), Code: code, Retry: &api.NewProblem(code, "").Retry, Detail: code}
}

// keepTime adds an empty block if the last is old. Real networks make one in each interval, and clients take no old proof
// for the present. This one makes them only when they are needed, so that most tests know every height.
func (n *Network) keepTime() {
	if !n.Stalled && time.Now().Add(n.Skew).Sub(n.tip.Time()) > maxTipAge {
		held := n.pool
		n.pool = nil
		n.seal(nil)
		n.pool = held
	}
}

func (n *Network) account(key ledger.Key, query url.Values) api.Account {
	n.keepTime()
	a := n.state().get(key)
	reply := api.Account{Balance: a.Balance, Nonce: a.Nonce, Currency: key.Currency(), Frozen: a.Frozen, Fenced: a.Fenced, Rekeyed: a.Rekeyed, Opened: a.Opened, Height: n.tip.Height}
	if position := n.state().find(key); position >= 0 && query.Get("proof") == "true" {
		proof := ledger.BalanceProof{Header: n.tip.Header, Certificate: n.tip.Certificate}
		_, proof.Switches = n.attest(n.tip.Height, query)
		proof.Account, _ = n.state().prove(position)
		reply.Proof = hex.EncodeToString(proof.Bytes())
		if known := query.Get("known_settings"); known != "" && known != n.tip.NextSettings.String() {
			reply.Settings = hex.EncodeToString(codec.Encode(n.tip.Settings))
		}
	}
	return reply
}

// present has no quorum to ask while the network is Stalled.
func (n *Network) present(query url.Values) any {
	var nonce ledger.Hash
	if err := nonce.UnmarshalText([]byte(query.Get("nonce"))); err != nil {
		return api.NewProblem(api.CodeMalformed, err.Error())
	} else if n.Stalled {
		return api.NewProblem(api.CodeBehind, "too few signers answer")
	}
	proof := n.signers.Attest(n.Genesis.ChainID(), nonce, n.tip.Height)
	proof.Header = ledger.HeaderProof{Header: n.tip.Header, Certificate: n.tip.Certificate}
	proof.Header.Retirement, proof.Header.Switches = n.attest(n.tip.Height, query)
	return api.Present{Height: n.tip.Height, TimeMs: n.tip.TimeMillis, Proof: hex.EncodeToString(codec.Encode(proof))}
}

// attest returns the last two fields of a proof whose highest block is top.
func (n *Network) attest(top uint64, query url.Values) (retirement []ledger.Hash, switches ledger.Lineage) {
	var lineage ledger.Lineage
	known := 0
	for _, b := range n.blocks {
		if b.ChangesSigners() {
			if lineage = append(lineage, b.Signed); lineage.ID() == query.Get(api.KnownSignersParam) {
				known = len(lineage)
			}
		}
	}
	switches = lineage.For(top)
	if last := len(switches) - 1; last >= 0 && switches[last].Height > top {
		retirement = ledger.MerklePath(n.ancestors(switches[last].Height), int(top))
	}
	return retirement, switches[min(known, len(switches)):]
}

func (n *Network) blockPath(height, to uint64) (reply api.BlockPath) {
	for _, hash := range ledger.MerklePath(n.ancestors(to), int(height)) {
		reply.Path = append(reply.Path, hash.String())
	}
	return reply
}

func (n *Network) proveHeader(height uint64, query url.Values) string {
	if query.Get("proof") != "true" {
		return ""
	}
	proof := ledger.HeaderProof{Header: n.blocks[height].Header, Certificate: n.blocks[height].Certificate}
	proof.Retirement, proof.Switches = n.attest(height, query)
	return hex.EncodeToString(codec.Encode(&proof))
}

func (n *Network) settings(query url.Values) any {
	n.keepTime()
	height, settings := cmp.Or(number(query.Get("height")), n.tip.Height+1), &n.Genesis.Settings
	if height > n.tip.Height+1 {
		return errNotFound
	}
	since := uint64(1)
	for _, b := range n.blocks[:height] {
		if b.NextSettings != b.Epoch.Settings {
			settings, since = b.Switch.Settings, b.Height+1
		}
	}
	return api.Settings{Height: height, SinceHeight: since, Raw: hex.EncodeToString(codec.Encode(settings)), Proof: n.proveHeader(height-1, query)}
}

func (n *Network) signerHistory(query url.Values) (reply api.Signers) {
	_, unknown := n.attest(n.tip.Height, query)
	for _, b := range n.blocks {
		if b.ChangesSigners() && len(unknown.Below(b.Height+1)) == 0 {
			reply.Switches = append(reply.Switches, api.Switch{Height: b.Height})
		} else if b.Switch != nil {
			reply.Switches = append(reply.Switches, api.Switch{Height: b.Height, Signed: hex.EncodeToString(codec.Encode(&b.Signed))})
		}
	}
	return reply
}

// tenures gives the whole chain to its one producer.
func (n *Network) tenures() api.Tenures {
	return api.Tenures{Tenures: []api.Tenure{{Producer: n.tip.Producer.String(), FirstHeight: 1, LastHeight: n.tip.Height}}}
}

func (n *Network) block(height uint64, query url.Values) api.Block {
	b := n.blocks[height]
	reply := api.Block{Height: height, TimeMs: b.TimeMillis, Signed: hex.EncodeToString(codec.Encode(&b.Signed)), Proof: n.proveHeader(height, query)}
	for _, t := range b.transfers {
		reply.Transfers = append(reply.Transfers, hex.EncodeToString(t))
	}
	return reply
}

func (n *Network) entry(at place) api.Transfer {
	t := n.blocks[at.height].transfers[at.position]
	return api.Transfer{
		ID: t.ID(n.Genesis.ChainID()).String(), Status: api.Confirmed, Height: at.height, Kind: t.Kind().String(),
		From: t.From().String(), To: t.To().String(), Raw: hex.EncodeToString(t),
	}
}

func (n *Network) receipt(at place, query url.Values) string {
	b := n.blocks[at.height]
	r := ledger.Receipt{
		Transfer: b.transfers[at.position], Position: uint32(at.position), Path: ledger.MerklePath(ledger.TransferLeaves(b.transfers), at.position),
		Header: b.Header, Certificate: b.Certificate,
	}
	r.Retirement, r.Switches = n.attest(at.height, query)
	return hex.EncodeToString(r.Bytes())
}

func (p place) compare(other place) int {
	return cmp.Or(cmp.Compare(p.height, other.height), cmp.Compare(p.position, other.position))
}

func (n *Network) bundle(places []place, query url.Values) string {
	var bundle ledger.Bundle
	slices.SortFunc(places, place.compare)
	for places = slices.Compact(places); len(places) > 0; {
		b := n.blocks[places[0].height]
		bundled := ledger.BundledBlock{Header: b.Header, Certificate: b.Certificate}
		for ; len(places) > 0 && places[0].height == b.Height; places = places[1:] {
			bundled.Transfers = append(bundled.Transfers, ledger.Placed{Position: uint32(places[0].position), Transfer: b.transfers[places[0].position]})
		}
		for _, subtree := range ledger.OtherSubtrees(len(b.transfers), bundled.Transfers) {
			bundled.Hashes = append(bundled.Hashes, ledger.TransferRoot(b.transfers[subtree[0]:subtree[1]]))
		}
		bundled.Retirement, bundle.Switches = n.attest(b.Height, query)
		bundle.Blocks = append(bundle.Blocks, bundled)
	}
	return hex.EncodeToString(codec.Encode(&bundle))
}

// placesOf returns where an account's transfers are, in the chain's order.
func (n *Network) placesOf(key ledger.Key, onlyIncoming bool) (places []place) {
	for _, b := range n.blocks {
		for position, t := range b.transfers {
			if t.From() == key && !onlyIncoming || t.From() != key && t.To() == key {
				places = append(places, place{b.Height, position})
			}
		}
	}
	return places
}

// history knows no filter, though it says where a period begins. Its cursor counts entries.
func (n *Network) history(key ledger.Key, query url.Values) api.History {
	places := n.placesOf(key, false)
	if query.Get("order") != "oldest" {
		slices.Reverse(places)
	}
	reply := api.History{Height: n.tip.Height, TimeMs: n.tip.TimeMillis, FromHeight: 1, ToHeight: n.tip.Height}
	for reply.FromHeight <= n.tip.Height && n.blocks[reply.FromHeight].TimeMillis < number(query.Get("since")) {
		reply.FromHeight++
	}
	first := int(number(query.Get("cursor")))
	end := min(first+int(cmp.Or(number(query.Get("limit")), 100)), len(places))
	for _, at := range places[first:end] {
		reply.Transfers = append(reply.Transfers, n.entry(at))
	}
	if end < len(places) {
		reply.Next = strconv.Itoa(end)
	}
	return reply
}

func (n *Network) receipts(key ledger.Key, query url.Values) api.Bundle {
	from := place{number(query.Get("from_height")), int(number(query.Get("from_index")))}
	places := slices.DeleteFunc(n.placesOf(key, query.Get("incoming") == "true"), func(at place) bool {
		return at.compare(from) < 0 || query.Get("sent") == "true" && n.blocks[at.height].transfers[at.position].From() != key
	})
	reply := api.Bundle{NextHeight: max(n.tip.Height+1, from.height)}
	if limit := int(min(number(query.Get("limit")), ledger.MaxBundleBlocks)); limit < len(places) {
		reply.NextHeight, reply.NextIndex, reply.More = places[limit].height, uint32(places[limit].position), true
		places = places[:limit]
	}
	reply.Bundle = n.bundle(places, query)
	return reply
}
