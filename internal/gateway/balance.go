package gateway

import (
	"cmp"
	"errors"
	"net/url"
	"sync"

	"github.com/tallyport/quillway/client/api"
	"github.com/tallyport/quillway/internal/chain/accounts"
	"github.com/tallyport/quillway/internal/gateway/front"
	"github.com/tallyport/quillway/ledger"
)

type accountInput struct {
	SeenParam
	KnownSignersParam
	Address       string `path:"address" doc:"Bech32m, or 64 hex digits."`
	Proof         bool   `query:"proof" doc:"Add a proof that can be checked offline."`
	KnownSettings string `query:"known_settings" doc:"The hash of the settings that you have. With proof=true, the reply then brings any others that are in force, which saves a wallet a request."`
}

// A balanceQuery is what an accountInput asks for.
type balanceQuery struct {
	key                         ledger.Key
	proof                       bool
	knownSigners, knownSettings string
}

// account answers on the goroutine that read the request if it can, since to queue for a slot costs more than the
// answer does. A read that needs a wait, the disk or a refusal takes a slot, and so does any when the gateway is busy.
func (req *request) account(address string, query url.Values) front.Result {
	q, err := parseBalanceQuery(address, query)
	if err != nil {
		return req.refuse(err)
	}
	brief := req.isBrief(q)
	quick := brief && (!q.proof || !req.raw.MustQueue()) // one with no proof costs no more than its refusal would
	if quick && req.hasToken {
		if result, err := req.replyBalance(q); err == nil {
			return result
		}
	}
	result := req.balanceLater(q, quick && !req.hasToken)
	result.Pending.Brief = brief
	return result
}

// balanceLater needs no first slot for a read that only has to wait for the signers.
func (req *request) balanceLater(q balanceQuery, onlyWaits bool) front.Result {
	read := func() front.Result {
		result, err := req.replyBalance(q)
		if err != nil {
			return req.refuse(err)
		}
		return result
	}
	if onlyWaits && req.awaitsVouching() {
		return req.afterVouching(read)
	}
	return req.inSlot(front.Reads, func() front.Result {
		if req.awaitsVouching() {
			return req.afterVouching(read)
		}
		return read()
	})
}

// A balanceRoom is where a reply is put together. It is used again, since reads are most of the collector's work.
type balanceRoom struct {
	reply api.Account
	proof ledger.BalanceProof
}

var balanceRooms = sync.Pool{New: func() any { return new(balanceRoom) }}

func (req *request) replyBalance(q balanceQuery) (front.Result, error) {
	room := balanceRooms.Get().(*balanceRoom)
	defer balanceRooms.Put(room)
	answer, err := req.balance(q, room)
	if err := cmp.Or(req.stillAdmitted(), err); err != nil {
		return front.Result{}, err
	}
	if offer, short := takesShortProof(req.raw.Get("accept")); short && answer.proof != nil && room.reply.Settings == "" {
		buffer := front.NewBuffer()
		return req.replyFrom(buffer, api.ShortProofType, room.proof.AppendShort(buffer.Body[:0], offer)), nil
	}
	return req.replyProven(answer), nil
}

func parseBalanceQuery(address string, query url.Values) (q balanceQuery, err error) {
	if address, err = url.PathUnescape(address); err == nil {
		q.key, err = ledger.ParseAddress(address)
	}
	if err != nil {
		return q, malformed("%v", err)
	}
	q.knownSigners, q.knownSettings = query.Get(api.KnownSignersParam), query.Get("known_settings")
	q.proof, err = parseFlag(query, "proof")
	return q, err
}

// isBrief reports whether a read needs nothing but memory. Only one that may wait finds out whether its answer is stale.
func (req *request) isBrief(q balanceQuery) bool {
	if req.allowStale || req.now().view.Halted || !req.isCurrent() {
		return false
	}
	return !q.proof || req.store.KnowsAllSigners(q.knownSigners)
}

func (req *request) balance(q balanceQuery, room *balanceRoom) (proven, error) {
	if err := req.awaitPresent(); err != nil {
		if errors.Is(err, errNotCurrent) && !req.inline {
			req.node.Outbox().KeepPlace(q.key)
		}
		return proven{}, err
	}
	// Balances come straight from the chain, which may be a moment ahead of the state.
	if req.seen.height > req.chain.Tip().Height {
		if _, err := req.blocks(); err != nil {
			return proven{}, err
		}
	}
	// This comes before the proof, or an account that has just been opened could have a balance and no proof.
	account, height := req.chain.Account(q.key)
	reply, proof := &room.reply, &room.proof
	*reply = api.Account{Balance: account.Balance, Nonce: req.shownNonce(q.key, account.Nonce), Frozen: account.Frozen, Fenced: account.Fenced, Rekeyed: account.Rekeyed, Opened: account.Opened, Deadline: account.Deadline, Height: height}
	answer := proven{reply: reply, member: "proof"}
	if q.proof {
		if err := req.proveBalance(q, proof); err == nil {
			account = proof.Account.Claim()
			reply.Balance, reply.Nonce, reply.Frozen, reply.Fenced, reply.Deadline = account.Balance, account.Nonce, account.Frozen, account.Fenced, account.Deadline
			reply.Rekeyed, reply.Opened = account.Rekeyed, account.Opened
			reply.Height, reply.Settings, answer.proof = proof.Header.Height, req.otherSettings(q.knownSettings, &proof.Header), proof
		} else if !errors.Is(err, accounts.ErrUnknownAccount) {
			return proven{}, err
		}
	}
	if s := req.now(); s.view.Halted && reply.Height > s.finalHeight() {
		return proven{}, errHalted
	}
	req.readAt(reply.Height)
	var err error
	reply.Currency, err = req.currencyAfter(q.key, reply.Height)
	return answer, err
}

func (req *request) proveBalance(q balanceQuery, proof *ledger.BalanceProof) error {
	path, block, err := req.chain.ProveAccount(q.key)
	if err != nil {
		return err
	}
	proof.Account, proof.Header, proof.Certificate = *path, block.Header, block.Certificate
	accounts.Recycle(path)
	proof.Switches, err = req.history.SwitchesThrough(block.Height, q.knownSigners)
	return err
}

// otherSettings returns the settings that a header names, in hex, if the client has said that it knows others.
// If a switch has come since that header, the client asks for them itself.
func (req *request) otherSettings(known string, header *ledger.Header) string {
	if tip := req.chain.Tip(); known != "" && known != header.NextSettings.String() && tip.NextSettings == header.NextSettings {
		return raw(tip.Settings)
	}
	return ""
}
