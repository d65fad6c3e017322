package gateway

import (
	"cmp"
	"strconv"
	"time"

	"github.com/tallyport/quillway/internal/chain"
)

// PeriodParams choose blocks by time and by height. A block must pass all that are given.
type PeriodParams struct {
	Since      string `query:"since" doc:"Only blocks sealed at or after this time: Unix milliseconds, RFC 3339, or a date in UTC such as 2027-01-31."`
	Until      string `query:"until" doc:"Only blocks sealed before this time."`
	FromHeight uint64 `query:"from_height" doc:"Only blocks at or above this height."`
	ToHeight   uint64 `query:"to_height" minimum:"1" doc:"Only blocks at or below this height."`
}

// heights returns the blocks of the period that a state may show.
func (req *request) heights(s *state, p PeriodParams) (span chain.Span, err error) {
	span = chain.Span{First: min(max(p.FromHeight, 1), s.shownHeight()+1), Last: min(cmp.Or(p.ToHeight, s.shownHeight()), s.shownHeight())}
	if p.Since != "" {
		first, err := req.firstSince(s, "since", p.Since)
		if err != nil {
			return span, err
		}
		span.First = max(span.First, first)
	}
	if p.Until != "" {
		end, err := req.firstSince(s, "until", p.Until)
		if err != nil {
			return span, err
		}
		span.Last = min(span.Last, end-1)
	}
	return span, nil
}

func (req *request) firstSince(s *state, name, text string) (uint64, error) {
	millis, ok := parseTime(text)
	if !ok {
		return 0, malformed("%s must be Unix milliseconds, a time such as 2027-01-31T09:00:00Z, or a date such as 2027-01-31", name)
	}
	return req.history.FirstSince(millis, s.shownHeight())
}

// parseTime rounds up to a millisecond, which keeps the order with any block's time.
func parseTime(text string) (millis uint64, ok bool) {
	if millis, err := strconv.ParseUint(text, 10, 64); err == nil {
		return millis, true
	}
	for _, layout := range []string{time.RFC3339, time.DateOnly} {
		if t, err := time.Parse(layout, text); err == nil {
			return uint64(max(t.Add(time.Millisecond-1).UnixMilli(), 0)), true
		}
	}
	return 0, false
}
