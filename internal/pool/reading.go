package pool

import (
	"slices"

	"github.com/tallyport/quillway/internal/chain/accounts"
	"github.com/tallyport/quillway/ledger"
)

// A Reading is what the signed chain says of one transfer's sender and ref, all at one height.
type Reading struct {
	accounts.Account
	Height uint64

	floor      uint64 // of the window of refs
	dateMillis uint64 // of that block, or of an earlier one
	refUsed    bool
	lacksLead  bool // the transfer follows a lead that the window does not have
	// keys is why the transfer's signers cannot sign for its sender, and approval why a rekey's master cannot approve it.
	keys, approval error
}

// Read returns a reading for each transfer.
func Read(chain Ledger, transfers []ledger.Transfer) []Reading { return read(chain, transfers, true) }

// skim is Read without the window and the keys, which cost more than the accounts. So its readings may fail to rule a transfer
// out. That is enough to choose which signatures to check.
func skim(chain Ledger, transfers []ledger.Transfer) []Reading { return read(chain, transfers, false) }

func read(chain Ledger, transfers []ledger.Transfer, withWindow bool) []Reading {
	most := min(len(transfers), pieceSteps)
	readings, senders := make([]Reading, 0, len(transfers)), make([]accounts.Account, most)
	var stubs []ledger.Stub
	var used []bool
	for piece := range slices.Chunk(transfers, pieceSteps) {
		stubs = stubs[:0]
		for _, t := range piece {
			if !withWindow || !t.HasRef() {
				continue
			} else if used == nil {
				stubs, used = make([]ledger.Stub, 0, most), make([]bool, most)
			}
			stubs = append(stubs, t.Stub())
		}
		common, next := readTogether(chain, piece, senders, stubs, used), 0
		for i, t := range piece {
			r := common
			if r.Account = senders[i]; withWindow && t.HasRef() {
				r.refUsed, next = used[next], next+1
			}
			if withWindow && (!r.readKeys(chain, t) || t.Follows() && !r.readLead(chain, t)) {
				r = ReadOne(chain, t)
			}
			readings = append(readings, r)
		}
	}
	return readings
}

// ReadOne is Read for one transfer.
func ReadOne(chain Ledger, t ledger.Transfer) Reading {
	for {
		if r := readSender(chain, t); r.readKeys(chain, t) && (!t.Follows() || r.readLead(chain, t)) {
			return r
		}
	}
}

func readSender(chain Ledger, t ledger.Transfer) (r Reading) {
	if t.HasRef() {
		room := &struct { // one allocation, since each payment at a gateway comes this way
			transfer [1]ledger.Transfer
			sender   [1]accounts.Account
			stub     [1]ledger.Stub
			used     [1]bool
		}{transfer: [1]ledger.Transfer{t}, stub: [1]ledger.Stub{t.Stub()}}
		r = readTogether(chain, room.transfer[:], room.sender[:], room.stub[:], room.used[:])
		r.Account, r.refUsed = room.sender[0], room.used[0]
		return r
	}
	r.dateMillis = chain.Tip().TimeMillis
	r.Account, r.Height = chain.Account(t.From())
	return r
}

// readTogether reads again if a block is committed between the accounts and the window. A ref that is missing from an
// older window proves nothing about a newer account, and the other way round.
func readTogether(chain Ledger, transfers []ledger.Transfer, senders []accounts.Account, stubs []ledger.Stub, used []bool) (r Reading) {
	for {
		r.dateMillis = chain.Tip().TimeMillis
		if r.Height = chain.Senders(transfers, senders); len(stubs) == 0 {
			return r
		}
		var height uint64
		if r.floor, height = chain.Window(stubs, used[:len(stubs)]); height == r.Height {
			return r
		}
	}
}

// Spent returns nil if the reading proves that no block so far has the transfer. Otherwise no later block can have it,
// and the error says why: ErrNonceUsed, ErrRefUsed, ErrLapsed or ErrKeysChanged. The cause may be this very transfer, confirmed.
func (r *Reading) Spent(t ledger.Transfer) error {
	switch {
	case r.keys == ErrKeysChanged: //nolint:errorlint // it is returned bare
		return ErrKeysChanged
	case r.keys != nil:
		return nil
	case r.refUsed:
		return ErrRefUsed
	case r.approval == ErrKeysChanged: //nolint:errorlint // likewise
		return ErrKeysChanged
	case t.SignedNonce() >= r.Nonce:
		return nil
	case !t.HasRef():
		return ErrNonceUsed
	case t.Since() == 0 || r.lacksLead || t.Since() < r.floor && !t.Follows():
		return ErrLapsed
	}
	return nil
}

// Ended says why no later block can have a transfer that is not Spent: ErrExpired, ErrFenced or ErrWrongKeys. It is nil if one can.
func (r *Reading) Ended(t ledger.Transfer) error {
	if t.ExpiredAfter(&ledger.Header{Height: r.Height, TimeMillis: r.dateMillis}) {
		return ErrExpired
	} else if r.keys == ErrWrongKeys || r.approval == ErrWrongKeys { //nolint:errorlint // it is returned bare
		return ErrWrongKeys
	} else if r.keys != nil {
		return nil
	}
	return accounts.CheckFence(t, r.Account)
}

// RuledOut puts Spent before Ended, since the transfer may have been confirmed in time.
func (r *Reading) RuledOut(t ledger.Transfer) error {
	if err := r.Spent(t); err != nil {
		return err
	}
	return r.Ended(t)
}

// Ahead is how many of its sender's transfers must be confirmed before this one can be.
func (r *Reading) Ahead(t ledger.Transfer) uint64 {
	if r.keys != nil {
		return 0
	}
	return t.SignedNonce() - min(t.SignedNonce(), r.Nonce)
}

// read is for a caller that holds the lock. It says nothing of any ref.
func (set *pendingSet) read(key ledger.Key) (r Reading) {
	r.Account, r.Height = set.ledger.Account(key)
	set.newest = max(set.newest, r.Height)
	return r
}

// follow gives a sender a reading of its account. If the set has seen a later height since, the account is read again.
// Otherwise the sender could go back in time.
func (set *pendingSet) follow(s *sender, r Reading) {
	if r.Height < set.newest {
		r = set.read(s.key)
	}
	s.follow(r.Account)
	s.refs.follow(r.Balance, r.Height, set.height)
	set.newest = max(set.newest, r.Height)
}
