package once

// A Checkpoint is an account as it was proven after a block.
type Checkpoint struct {
	Height     uint64 `json:"height"`
	Nonce      uint64 `json:"nonce"`
	Fenced     bool   `json:"fenced"`
	DateMillis uint64 `json:"date_ms"`

	// The other two concern only a book. Unread is the nonce below which the book may lack transfers.
	Unread uint64 `json:"unread"`
	// Settled is kept only for wallets of the last release that share the book. They trust every nonce below it.
	Settled uint64 `json:"settled"`
}

// A Sent is one of the account's transfers, proven by its receipt.
type Sent struct {
	ID     string `json:"id"`
	Height uint64 `json:"height"`
	// Nonce is its number among the account's transfers, unless it has a ref.
	Nonce  uint64 `json:"nonce"`
	HasRef bool   `json:"has_ref"`
	// Close is its memo, if it is a close.
	Close string `json:"close"`
}

// Begin returns the first checkpoint of a book. The opening is the account at height 0, whose nonce is above 0 only on a
// refounded network. An earlier release's store answers for all nonces below stored, so the book need not read those.
func Begin(opening Checkpoint, stored uint64) Checkpoint {
	nonce := max(opening.Nonce, stored)
	return Checkpoint{Nonce: nonce, Fenced: opening.Fenced, Unread: nonce}
}

// Extend returns the checkpoint that follows from a later proof of the account, and how many transfers between the two
// are missing from sent. Only if none is may the result be used. Below 0 means that from is false.
//
// An id is on the chain at most once, so a gateway cannot make up the count by repeating a receipt. Earlier says that the
// network was founded before the ledger had refs, so that wallets of earlier releases may have signed for it.
func Extend(from, account Checkpoint, sent []Sent, earlier bool) (to Checkpoint, missing int64) {
	if account.Height < from.Height {
		return from, 0
	}
	to, seen := account, make(map[string]bool, len(sent))
	to.Unread, to.Settled = from.Unread, from.Settled
	for _, s := range sent {
		isBefore := s.Height <= from.Height || !s.HasRef && s.Nonce < from.Nonce // a book may begin at a nonce whose height it does not know
		if !isBefore && s.Height <= account.Height {
			seen[s.ID], to.Settled = true, max(to.Settled, SettledBy(s.Close, false))
		}
	}
	if !earlier && from.Settled >= from.Nonce {
		if to.Settled = max(to.Settled, to.Nonce); !account.Fenced {
			return to, 0 // the account has made no ref transfer, so none of its transfers matters
		}
	}
	return to, int64(account.Nonce) - int64(from.Nonce) - int64(len(seen))
}

// Carry returns the first checkpoint on a refounded network, of a book whose newest on the earlier network is last. The
// new network opened with the balances after the block at lastHeight. Sent has the book's transfers above last.
//
// If the book lacks any transfer up to that block, Unread says so.
func Carry(last Checkpoint, sent []Sent, lastHeight uint64, opening Checkpoint) Checkpoint {
	ending := Checkpoint{Height: lastHeight, Nonce: opening.Nonce, Fenced: opening.Fenced}
	carried, missing := Extend(last, ending, sent, true)
	first := Checkpoint{Nonce: opening.Nonce, Fenced: opening.Fenced, Unread: min(last.Unread, opening.Nonce), Settled: min(carried.Settled, opening.Nonce)}
	if missing != 0 || last.Height > lastHeight && last.Nonce < opening.Nonce {
		first.Unread, first.Settled = opening.Nonce, min(last.Settled, opening.Nonce)
	}
	return first
}
