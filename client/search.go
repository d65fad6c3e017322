package client

import (
	"context"
	"errors"

	"github.com/tallyport/quillway/client/api"
	"github.com/tallyport/quillway/client/internal/decision"
	"github.com/tallyport/quillway/ledger"
)

// maxSearchPages bounds a search of an account's history: a million entries.
const maxSearchPages = 1000

var errSearchTooLong = errors.New("the account's history is too long to search")

// searchHistory gives an account's history to visit, newest first and unproven, until visit has found what it wants.
// It goes on past holes, and returns the last one as skipped.
func (c *Client) searchHistory(ctx context.Context, key ledger.Key, tokenless bool, visit func([]api.Transfer) (done bool)) (skipped, err error) {
	query := HistoryQuery{Limit: 1000}
	for range maxSearchPages {
		page, err := call[api.History](ctx, c, request{path: query.path(key), tokenless: tokenless, goal: decision.Search}, nil)
		switch hole := holeAt(err, Cursor{}); {
		case hole != nil && hole.FirstHeight > 1 && (query.ToHeight == 0 || hole.FirstHeight <= query.ToHeight):
			skipped, query.ToHeight, query.Cursor = err, hole.FirstHeight-1, ""
		case err != nil || visit(page.Transfers) || page.Next == "":
			return skipped, err
		default:
			query.Cursor = page.Next
		}
	}
	return skipped, errSearchTooLong
}
