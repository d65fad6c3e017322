package gateway

import (
	"cmp"
	"errors"
	"net/http"
	"net/url"
	"slices"

	"github.com/danielgtaylor/huma/v2"
	"github.com/danielgtaylor/huma/v2/adapters/humago"

	"github.com/tallyport/quillway/client/api"
	"github.com/tallyport/quillway/internal/chain"
	"github.com/tallyport/quillway/internal/gateway/front"
	"github.com/tallyport/quillway/internal/history"
	"github.com/tallyport/quillway/ledger"
)

// An audience is who may make a call on a private network.
type audience int

const (
	followers audience = iota // the zero value, so that a call which nobody has thought about leaks nothing
	anyone
	customers
	owners     // of the account in the path
	parties    // to the transfer whose id is in the path; lookups see no other
	listeners  // to the accounts that a stream names
	headReader // anyone, but only followers may ask for the block's transfers
	keyReaders // followers, since the request does not say whose key record it reads
	sponsors   // whoever shows an approval of an account's next change of keys
)

// audiences has every operation, by its id.
var audiences = map[string]audience{
	// The chain's heads, and what members have said. A wallet needs these to check its proofs, and they name no customer.
	"getGenesis": anyone, "getStatus": anyone, "getPresent": anyone, "listBlocks": anyone, "getBlock": headReader, "getBlockPath": anyone,
	"getBlockSettlement": anyone, "getSigners": anyone, "getLineage": anyone, "getSettings": anyone, "offerSwitch": anyone,
	"listTenures": anyone, "listHandOffs": anyone, "listEvidence": anyone, "getBase": anyone,
	// A transfer's signature is its pass: see concealRefusals.
	"submit": anyone, "submitBatch": anyone,

	"getAccount": owners, "getOpening": owners, "getHistory": owners, "listReceipts": owners, "getRef": owners,
	"getTransfer": parties, "getReceipt": parties, "getPayable": customers,
	"streamEvents": listeners, "streamEventsOfMany": listeners,
	"listBlockTransfers": followers, "getCurrencies": followers, // which shows each issuer's balance
}

// passesWanted completes "this call needs".
var passesWanted = map[audience]string{
	followers:  "a follower's pass",
	customers:  "the pass of any account that has been paid, and for a pocket that of a party, an opener or the freezer",
	owners:     "the account's pass, or a follower's",
	parties:    "the pass of the transfer's sender or receiver, or a follower's",
	listeners:  "a pass for each account that it names, or a follower's",
	headReader: "a follower's pass if it asks for the block's transfers",
	keyReaders: "the parameter keys_of, which wallets of earlier releases lack, or a follower's pass",
	sponsors:   "an approval of the account's next change, by its master",
}

// describeAccess gives an operation that may need a pass the parameters for showing one.
func describeAccess(op *huma.Operation) {
	who := audiences[op.OperationID]
	if who == anyone {
		return
	}
	add := func(name, in, description string) {
		op.Parameters = append(op.Parameters, &huma.Param{Name: name, In: in, Schema: &huma.Schema{Type: huma.TypeString}, Description: description})
	}
	add(api.PassHeader, "header", "On a private network this call needs "+passesWanted[who]+". Put commas between passes.")
	add(api.PassParam, "query", "The same, for a browser.")
	if who != followers && who != headReader {
		add(api.PocketParam, "query", "On a private network: the terms of a pocket, in hex. With them its home, payee and takers can read it before its first hold too.")
	}
	if op.OperationID == "getAccount" {
		add(api.KeysOfParam, "query", "On a private network: whose key record this is, as ACCOUNT, or as ACCOUNT.GENERATION.POLICY for that of a spender or master. It is then read with that account's pass. The generation needs no pass, unless it is to be proven.")
		add(api.ApprovalParam, "query", "With keys_of and no proof: an approval, in hex. The call is refused unless it is the master's, and of the account's next change.")
	}
	if who == parties {
		add(api.AccountParam, "query", "On a private network: an account that you may read, and that the transfer would be from or to. Without it, not_yours stands for not_found.")
	}
}

// An admission is a request's claim to make a call, which can be judged again whenever the chain has moved.
type admission struct {
	*reader
	audience audience
	accounts []ledger.Key // that it must be able to read
	payee    ledger.Key   // that customers ask about
	approval ledger.Approval
}

func (a *admission) judge() error {
	ok := true
	switch a.audience {
	case followers, keyReaders:
		ok = a.isFollower()
	case sponsors:
		ok = a.records().CheckApproval(a.approval) == nil
	case customers:
		ok = a.mayAskAfter(a.payee)
	case parties:
		ok = a.isFollower() || a.holds(a.speaksFor)
	}
	if ok && len(a.accounts) > 1 && a.isFollower() {
		return nil
	}
	for _, account := range a.accounts {
		ok = ok && a.mayRead(account)
	}
	if !ok {
		return a.refusal(passesWanted[a.audience])
	}
	return nil
}

// newAdmission returns nil if anyone may make the request.
func (req *request) newAdmission(op *huma.Operation, address string, query url.Values) (_ *admission, err error) {
	a := &admission{audience: audiences[op.OperationID]}
	switch a.audience {
	case anyone:
		return nil, nil
	case headReader:
		if whole, err := parseFlag(query, "transfers"); !whole {
			return nil, err
		}
		a.audience = followers
	case parties:
		address = query.Get(api.AccountParam)
	}
	if a.audience == owners || a.audience == customers || a.audience == parties && address != "" {
		account, err := ledger.ParseAddress(address)
		if err != nil {
			return nil, malformed("%v", err)
		} else if err := a.aimAt(account, op, query); err != nil {
			return nil, err
		}
	}
	a.reader, err = req.newReader(query)
	return a, err
}

// aimAt narrows an admission to the address that its request names.
func (a *admission) aimAt(address ledger.Key, op *huma.Operation, query url.Values) error {
	readsRecord := op.OperationID == "getAccount"
	switch proof, _ := parseFlag(query, "proof"); { // the handler refuses a bad one
	case a.audience == customers:
		a.payee = address
	case readsRecord && address.IsKeyRecord():
		return a.aimAtKeyRecord(address, query)
	case readsRecord && !proof && address == ledger.NetworkAccountOf(address.Currency()):
		a.audience = anyone // the fees follow from the blocks' heads, but a proof would show when the neighbours pay
	default:
		a.accounts = []ledger.Key{address}
	}
	return nil
}

// admit runs in a slot. A gateway that lags may lack the change of keys or of followers that a pass needs, so only one that is
// current refuses.
func (req *request) admit(a *admission) error {
	if err := cmp.Or(req.checkSignatures(a.reader), req.checkApproval(a)); err != nil {
		return err
	}
	err := a.judge()
	if err != nil && (len(a.passes) > 0 || a.audience == sponsors) {
		if err = req.awaitAbsence(); err == nil {
			err = req.findTerms(a)
		}
		if err == nil {
			err = a.judge()
		}
	}
	if err == nil {
		req.admission = a
	}
	return err
}

// findTerms looks for the terms of a pocket that is named by its address alone. They are in its first hold, and only its currency's
// openers and freezer can send to it before that.
func (req *request) findTerms(a *admission) error {
	named := append(slices.Clip(a.accounts), a.payee)
	i := slices.IndexFunc(named, ledger.Key.IsPocket)
	if i < 0 || a.pocket != nil {
		return nil
	}
	s, err := req.blocks()
	if err != nil {
		return err
	}
	const firstFew = 16
	for q := (&chain.Query{Account: named[i], High: chain.At(s.tip.Height+1, 0), Limit: firstFew}); q != nil && a.pocket == nil && err == nil; {
		var entries []*history.Entry
		entries, q, err = req.history.Page(*q)
		for _, e := range entries {
			a.pocket = cmp.Or(e.Transfer.Pocket(), a.pocket)
		}
	}
	return err
}

// serveGuarded stands before the handler of an ownRoute. A pass that has been seen before needs no slot.
func (req *request) serveGuarded(route *ownRoute, parameter string, query url.Values) front.Result {
	address, _ := url.PathUnescape(parameter) // what cannot be unescaped is no address
	a, err := req.newAdmission(route.op, address, query)
	switch {
	case err != nil:
		return req.refuse(err)
	case a == nil || a.isChecked() && a.audience != sponsors && a.judge() == nil:
		req.admission = a
		return route.handle(req, parameter, query)
	}
	return req.inSlot(front.Reads, func() front.Result {
		if err := req.admit(a); err != nil {
			return req.refuse(err)
		}
		return route.handle(req, parameter, query)
	})
}

// requirePass stands before every operation that huma serves.
func requirePass(ctx huma.Context, next func(huma.Context)) {
	r, w := humago.Unwrap(ctx)
	req := requestOf(r.Context())
	a, err := req.newAdmission(ctx.Operation(), ctx.Param("address"), r.URL.Query())
	if err == nil && a != nil {
		if err = req.begin(r.Header.Get(api.SeenHeader)); err == nil {
			err = req.admit(a)
		}
	}
	if err != nil {
		writeProblem(w, req.explain(err))
		return
	}
	next(ctx)
}

// stillAdmitted comes after a read, which may have waited for the very block that ended its pass.
func (req *request) stillAdmitted() error {
	if req.admission == nil {
		return nil
	}
	return req.admission.judge()
}

// admitTo narrows a stream's admission to its accounts, once it has read them.
func (st *stream) admitTo() error {
	if st.admission == nil {
		return nil
	}
	st.admission.accounts = st.accounts
	return st.request.admit(st.admission)
}

// keptForPasses is the memory that a wait keeps for them.
func (req *request) keptForPasses() int {
	if req.admission == nil {
		return 0
	}
	return len(req.admission.passes) * readerBytes
}

// sees reports whether a lookup may find a transfer. One that it may not is treated in every way as one that does not exist,
// since an id is the hash of fields that can be guessed.
func (req *request) sees(t ledger.Transfer) bool {
	return req.admission == nil || req.admission.sees(t)
}

var errNotYours = api.NewProblem(api.CodeNotYours, "no account that your passes read has this transfer. It may be another's, so this does not say that it was not paid")

// absence is the refusal for an id that a lookup has not found.
func (req *request) absence(refusal error) error {
	if a := req.admission; a != nil && refusal != nil && problem(refusal).Code == api.CodeNotFound && len(a.accounts) == 0 && !a.isFollower() {
		return errNotYours
	}
	return refusal
}

var errOwnReturns = api.NewProblem(api.CodeNotAllowed, "on a private network gateways send the returns themselves, since nobody signs one")

// Which of these refusals a transfer gets shows whether its receiver is open. Anyone can make a key, so a sender that has never been
// paid gets errNeverPaid for all.
var (
	dependOnReceiver = []string{api.CodeInsufficientFunds, api.CodeBelowReserve, api.CodeNotOpened}
	errNeverPaid     = api.NewProblem(api.CodeInsufficientFunds, "the sender has never been paid")
)

// concealRefusals keeps a forger from learning an account's balance, nonce or freeze from what his transfers are refused for.
// Only one that its account's keys have signed gets a reason that depends on the account.
func (req *request) concealRefusals(lookups []*lookup) {
	for _, l := range lookups {
		switch t := l.transfer; {
		case t == nil, l.refusal == errBadSignature, l.refusal != nil && l.refusal.Code == api.CodeOverloaded:
		case t.Kind() == ledger.Return:
			*l = lookup{id: l.id, transfer: t, refusal: errOwnReturns}
		case l.refusal == nil && l.rejected == "": // the outbox has checked it, or a block has
		case !t.Verify(req.chainID):
			*l = lookup{id: l.id, transfer: t, refusal: errBadSignature}
			req.punishForgery()
		default:
			if refusal := req.refuseStranger(t); refusal != nil {
				*l = l.concealedBy(refusal)
			} else if l.refusal != nil && slices.Contains(dependOnReceiver, l.refusal.Code) && req.records()(t.From()).Empty() {
				l.refusal = errNeverPaid
			}
			req.yieldIfDue()
		}
	}
}

// concealedBy returns the lookup that a stranger is shown. To say that the keys have changed is to say that the transfer is never
// paid, and a block may have taken it before they did. So that needs a search which has ruled it out.
func (l *lookup) concealedBy(refusal *api.Problem) lookup {
	shown := lookup{id: l.id, transfer: l.transfer, refusal: refusal}
	switch {
	case refusal.Code != api.CodeKeysChanged:
	case l.rejected != "":
		shown.rejected = refusal.Code // which a halted gateway does not say
	case l.refusal.Status == http.StatusServiceUnavailable:
		shown.refusal = l.refusal
	default: // the keys have changed since the outbox refused it
		shown.refusal = errMayLackBlocks
	}
	return shown
}

// refuseStranger returns nil unless a transfer is signed under a policy that has no say over its sender.
func (req *request) refuseStranger(t ledger.Transfer) *api.Problem {
	if currency := req.chain.Tip().Settings.Currencies().Of(t.Currency()); t.Kind() == ledger.Seize && !currency.Allows(t) {
		return api.NewProblem(api.CodeNotAllowed, "only the currency's seizer can seize")
	}
	read := req.records()
	switch err := read.CheckSender(t, read(t.From())); {
	case errors.Is(err, ledger.ErrKeysAhead):
		return errMayLackBlocks
	case errors.Is(err, ledger.ErrKeysChanged) && !couldOnceSign(read, t):
		return api.NewProblem(api.CodeWrongKeys, ledger.ErrWrongKeys.Error())
	case errors.Is(err, ledger.ErrKeysChanged):
		return api.NewProblem(api.CodeKeysChanged, err.Error())
	case err != nil:
		return api.NewProblem(api.CodeWrongKeys, err.Error())
	}
	return nil
}

// couldOnceSign reports whether a transfer of an earlier generation is signed under a policy that has been its sender's. Anyone can
// sign one under a policy of their own, and whether that must wait for a search would tell them which nonces and refs are used.
func couldOnceSign(read ledger.State, t ledger.Transfer) bool {
	from, generation := t.From(), t.Generation()
	if generation == 0 || !read(ledger.SpenderRecordOf(from, generation, t.Policy())).Empty() {
		return true
	}
	// No record says which change had named the master by then, and a stranger must not choose how many are tried.
	const recentChanges = 32
	wasMaster := func(since uint32) bool {
		return t.Kind() == ledger.Rekey && since <= generation && read.CheckMaster(from, ledger.Keys{MasterSince: since}, t.Policy()) == nil
	}
	for back := range min(generation, recentChanges) {
		if wasMaster(generation - back) {
			return true
		}
	}
	return wasMaster(0) || wasMaster(read.KeysOf(from).MasterSince)
}

type payableInput struct {
	SeenParam
	Address string `path:"address" doc:"Bech32m, or 64 hex digits."`
}

func (req *request) payable(in *payableInput) (api.Payable, error) {
	key, err := ledger.ParseAddress(in.Address)
	if err != nil {
		return api.Payable{}, malformed("%v", err)
	}
	_, err = req.balance(balanceQuery{key: key}, new(balanceRoom)) // for its waits and refusals
	if err != nil {
		return api.Payable{}, err
	}
	account, height := req.chain.Account(key)
	return api.Payable{Open: !account.Empty(), Frozen: account.Frozen, Unadmitted: account.Unadmitted, Height: height}, nil
}
