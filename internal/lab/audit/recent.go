package audit

import (
	"time"

	"github.com/tallyport/quillway/client/api"
	"github.com/tallyport/quillway/internal/lab/history"
)

// tokenAllowance is how long ago a block may have been confirmed that a read with a token lacks. Any other read lacks none.
const tokenAllowance = 2500 * time.Millisecond

// hearOfThePresent holds each read to what anyone in the same history had been shown before, at any gateway. So it treats
// them all as one client, whose reads with a token were sent tokenAllowance earlier than they were.
func (a *auditor) hearOfThePresent(from source, r *history.Record) {
	everyone := entryOf[client](&a.said.clients, clientName{from.name, "(anyone)"})
	for _, try := range r.Tries {
		if try.Code == "" && try.Height > 0 {
			everyone.sawAtLeast(anyonesHeight, from, try, try.Height)
		}
		if r.Client != "" && try.Code != api.CodeNotFound {
			try.SentUs -= tokenAllowance.Microseconds()
		}
		switch {
		case r.Op == history.OpRead && try.Code == "":
			everyone.sawAtMost(anyonesHeight, from, try, try.Height)
		case r.Op == history.OpLookup && (try.Code == api.CodeNotFound || try.Status == api.Pending):
			if where, inChain := a.chain.places.get(shorten(parseHash(r.ID))); inChain {
				everyone.sawAtMost(anyonesHeight, from, try, where.height-1)
			}
		}
	}
}
