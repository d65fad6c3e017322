// Package history is the record of what clients sent, when it was due, and
// what came back when. The load writes it, and the audit and the figures are
// made from it. doc.go describes the file.
//
// It holds what was said, and no opinion of whether that was right.
package history

// Version is that of the file format.
const Version = 1

// The kinds of record.
const (
	OpStart    = "start"    // the first line
	OpTransfer = "transfer" // a transfer, and every try until its wallet stopped waiting
	OpResend   = "resend"   // a nervous wallet sent a transfer once more
	OpRead     = "read"     // GET /v1/accounts/{address}
	OpLookup   = "lookup"   // GET /v1/transfers/{id}
	OpStatus   = "status"   // GET /v1/status
	OpJunk     = "junk"     // a request that no gateway should act on
	OpStream   = "stream"   // a subscriber connected to GET /v1/events
	OpEvent    = "event"    // it received an event
	OpFault    = "fault"    // a fault was injected
	OpEnd      = "end"      // the last line
)

// Codes of tries that got no answer. All other codes are the gateway's.
const (
	CodeBroken   = "broken"   // the connection failed, or the reply made no sense
	CodeTimeout  = "timeout"  // nothing came in time
	CodeShed     = "shed"     // not sent: the load had too many requests open
	CodeUnsigned = "unsigned" // not sent: the shipped client gave an error
)

// What became of the proof that a bare request asked for.
const (
	ProofChecked   = "checked"   // it shows what the answer says
	ProofUnchecked = "unchecked" // it came, and was not among those drawn to be checked
	ProofMissing   = "missing"
	ProofFalse     = "false"
)

// A Record is one line of a history. Times are Unix microseconds, taken from a clock that never goes back.
type Record struct {
	Op     string `json:"op"`
	DueUs  int64  `json:"due_us"`
	DoneUs int64  `json:"done_us,omitempty"` // when the client stopped waiting, whatever it knew by then
	// Client names who asked. A client sends back the newest token it was
	// given; a record with no client was sent without one.
	Client string `json:"client,omitempty"`

	ID       string `json:"id,omitempty"`
	Transfer string `json:"transfer,omitempty"`
	Rows     int    `json:"rows,omitempty"`    // of a bulk transfer, whose bytes are left out once it is confirmed
	Group    string `json:"group,omitempty"`   // of traffic whose waits are reported apart
	Rival    bool   `json:"rival,omitempty"`   // another transfer was sent with the same nonce or ref, on purpose
	WaitMs   int64  `json:"wait_ms,omitempty"` // how long a lookup asked to wait for a confirmation
	Account  string `json:"account,omitempty"`
	Kind     string `json:"kind,omitempty"` // of junk, event or fault

	Tries []Try `json:"tries,omitempty"`
	// Requests is how many a shipped client made for a payment, or for a payout in its first record. Bytes counts
	// their targets and bodies, both ways. Surveys is how many of them asked who the signers are.
	Requests int `json:"requests,omitempty"`
	Surveys  int `json:"surveys,omitempty"`
	Bytes    int `json:"bytes,omitempty"`

	Run    *Run    `json:"run,omitempty"`
	Stream *Stream `json:"stream,omitempty"`
	Event  *Answer `json:"event,omitempty"`
	Fault  string  `json:"fault,omitempty"` // as the command line would give it
	Error  string  `json:"error,omitempty"` // why a fault could not be injected
}

// Run describes the run that wrote a history.
type Run struct {
	Version       int      `json:"version"`
	ChainID       string   `json:"chain_id"`
	Gateways      []string `json:"gateways"`
	Seed          uint64   `json:"seed,string"`
	MeasureFromUs int64    `json:"measure_from_us"`   // what is due earlier is warm-up
	Wallets       string   `json:"wallets,omitempty"` // for people: which clients paid, and whether their connections were open
}

// Stream describes one connection of a subscriber.
type Stream struct {
	Via         int      `json:"via"`
	Accounts    []string `json:"accounts"`
	LastEventID string   `json:"last_event_id,omitempty"`
}

// A Try is one request to one gateway.
//
// SentUs is taken before the client's token is read, and AtUs after the reply's
// token is kept. So a try that was sent after another's AtUs carried its token.
type Try struct {
	Via    int   `json:"via"` // an index into Run.Gateways
	SentUs int64 `json:"sent_us"`
	AtUs   int64 `json:"at_us"`
	Answer
	// IsRead marks a read that a shipped client made, perhaps on the way to a payment. It is only for the load's figures.
	IsRead bool `json:"-"`
	// These are only for the load's retries. MustRest marks a refusal that came with Retry-After, IsSlow one from a gateway
	// that takes blocks in late, and IsStale an answer that no quorum vouches for.
	MustRest, IsSlow, IsStale bool `json:"-"`
}

// An Answer is what a gateway said. It has a Code, or else those of the other
// fields that the reply had.
type Answer struct {
	Code  string `json:"code,omitempty"`
	Retry bool   `json:"retry,omitempty"`

	Status string `json:"status,omitempty"`
	CutOff bool   `json:"cut_off,omitempty"` // the gateway said that it is
	Height uint64 `json:"height,omitempty"`
	Hash   string `json:"hash,omitempty"` // of the block at Height
	Depth  uint64 `json:"depth,omitempty"`
	Proof  string `json:"proof,omitempty"`

	Skipped int `json:"skipped,omitempty"` // rows of a bulk transfer

	Balance uint64 `json:"balance,omitempty,string"`
	Nonce   uint64 `json:"nonce,omitempty"`
	Frozen  bool   `json:"frozen,omitempty"`

	AnchoredHeight uint64 `json:"anchored_height,omitempty"`
	FinalHeight    uint64 `json:"final_height,omitempty"`
	BaseHeight     uint64 `json:"base_height,omitempty"`
	BaseHash       string `json:"base_hash,omitempty"`
}

// Last returns the answer to the record's last try, if it had one.
func (r *Record) Last() Answer {
	if len(r.Tries) == 0 {
		return Answer{}
	}
	return r.Tries[len(r.Tries)-1].Answer
}
