package api

import (
	"fmt"
	"time"
)

// AllowStale is the query parameter with which a read takes an answer from a gateway that too few signers vouch for.
// Without it, such a gateway refuses every read of the present.
const AllowStale = "allow_stale"

// StaleHeader marks an answer that too few signers vouch for. Its value is a Stale.
//
// A block, a receipt or a transfer may have it though AllowStale was not sent. Such an answer is true, but its status may be
// higher at another gateway.
const StaleHeader = "Quillway-Stale"

// Stale says how old an answer may be.
type Stale struct {
	Height uint64        // of the gateway's newest block
	Age    time.Duration // since the gateway was last known to have every block
}

const staleFormat = "height=%d, age_ms=%d"

// String returns the value of StaleHeader.
func (s Stale) String() string { return fmt.Sprintf(staleFormat, s.Height, s.Age.Milliseconds()) }

// ParseStale reads the value of StaleHeader.
func ParseStale(text string) (s Stale, err error) {
	var millis int64
	if _, err := fmt.Sscanf(text, staleFormat, &s.Height, &millis); err != nil {
		return Stale{}, fmt.Errorf("the %s header %.60q: %w", StaleHeader, text, err)
	}
	s.Age = time.Duration(millis) * time.Millisecond
	return s, nil
}
