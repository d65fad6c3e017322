package pool

import (
	"slices"

	"github.com/tallyport/quillway/internal/chain/accounts"
	"github.com/tallyport/quillway/ledger"
)

// A change of keys ends two groups of entries for good: all that the account's earlier keys signed, and every other rekey
// for that generation. Both leave when the change's block is settled, so no producer is waited for on their account.
//
// Anyone can sign a transfer that names a generation, under a policy of their own. So the keys are judged before all else,
// and such a signer learns nothing of the account and takes none of its room.

// Why Submit refuses a transfer for its keys. Only the last may pass.
var (
	ErrKeysChanged = ledger.ErrKeysChanged // it does not say whether this very transfer was confirmed first
	ErrWrongKeys   = ledger.ErrWrongKeys
	ErrKeysAhead   = ledger.ErrKeysAhead
)

// readKeys completes the reading of a transfer. It reports false if a block has been committed since the rest was read. A
// change that is later than the reading's height could have followed the transfer's own block.
func (r *Reading) readKeys(chain Ledger, t ledger.Transfer) (isSameHeight bool) {
	// A row of a bulk transfer has no policy to judge. Its nonce or its ref shows whether a block may have it.
	if t.IsRow() || !r.Rekeyed && !accounts.DependsOnKeys(t) {
		return true
	}
	isSameHeight = true
	read := ledger.State(func(key ledger.Key) accounts.Account {
		account, height := chain.Account(key)
		isSameHeight = isSameHeight && height == r.Height
		return account
	})
	if r.keys = read.CheckSender(t, r.Account); r.keys == nil && t.Kind() == ledger.Rekey {
		r.approval = read.CheckApproval(t.Approval())
	}
	return isSameHeight
}

// checkKeys is CheckKeys on the signed tip. A transfer of generation 0 leaves the set when its sender's keys change.
func checkKeys(chain Ledger, rules *accounts.Rules, t ledger.Transfer) error {
	if !accounts.DependsOnKeys(t) {
		return nil
	} else if err := t.CheckRules(rules.Version); err != nil {
		return err
	}
	return rules.CheckKeys(t, accounts.Account{}, stateOf(chain))
}

func stateOf(chain Ledger) ledger.State {
	return func(key ledger.Key) accounts.Account {
		account, _ := chain.Account(key)
		return account
	}
}

// rekeys has a pending set's entries of that kind, by the account that they would change.
type rekeys map[ledger.Key]map[*entry]bool

func (r rekeys) add(e *entry) {
	to := e.transfer().To()
	if r[to] == nil {
		r[to] = map[*entry]bool{}
	}
	r[to][e] = true
}

func (r rekeys) remove(e *entry) {
	to := e.transfer().To()
	if delete(r[to], e); len(r[to]) == 0 {
		delete(r, to)
	}
}

// followChange follows a change in the block being settled, once the entries that the block confirmed have left. What is
// signed for a later generation is judged anew. It may let go of the lock.
func (set *pendingSet) followChange(change ledger.KeyChange, why fate, touch func(*sender)) {
	for e := range set.rekeys[change.Account] {
		if s := e.sender; e.transfer().Approval().Change().Generation <= change.Generation {
			set.end(e, why, touch)
		} else if touch(s); e.ref.stage == stageParked {
			set.doubt(e)
		}
		set.yield()
	}
	s := set.senders.get(change.Account)
	if s == nil {
		return
	}
	touch(s)
	s.spoil()
	for _, e := range s.everyEntry() {
		if !e.gone() && e.transfer().Generation() < change.Generation && e.transfer().Kind().MayHaveRef() {
			set.end(e, why, touch)
		}
		set.yield()
	}
}

func (set *pendingSet) end(e *entry, why fate, touch func(*sender)) {
	s := e.sender
	touch(s)
	set.remove(e, why)
	set.release(s)
}

// followUnseenChanges follows blocks that the set was not shown. It may let go of the lock.
func (set *pendingSet) followUnseenChanges(touch func(*sender)) {
	var changed []ledger.Key
	for account := range set.rekeys {
		changed = append(changed, account)
	}
	for s := range set.senders.all {
		if set.read(s.key).Rekeyed {
			changed = append(changed, s.key)
		}
		set.yield()
	}
	for _, account := range changed {
		set.followChange(ledger.KeyChange{Account: account, Generation: stateOf(set.ledger).KeysOf(account).Generation}, fateSpentUnseen, touch)
	}
}

// everyEntry has those that wait by nonce last first, which is the cheap order in which to remove them.
func (s *sender) everyEntry() []*entry {
	all := s.all()
	slices.Reverse(all)
	all = slices.AppendSeq(all, s.refs.counted.all)
	if rest := s.refs.rest; rest != nil {
		all = slices.AppendSeq(slices.AppendSeq(all, rest.unreviewed.all), rest.parked.all)
		for _, r := range rest.short.rows {
			all = append(all, r.entries...)
		}
	}
	return slices.DeleteFunc(all, func(e *entry) bool { return e == nil })
}
