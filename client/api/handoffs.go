package api

// HandOffs answers GET /v1/hand-offs. It is what this gateway has seen since it started, and what signers with over 30% of the
// weight have told it. Nothing proves it.
type HandOffs struct {
	SinceMs       uint64          `json:"since_ms" doc:"When the record begins: an hour ago, unless this gateway started later or the record is full."`
	HandOffs      []HandOff       `json:"hand_offs" nullable:"false" doc:"Newest first, and at most 256."`
	Producers     []FailingMember `json:"producers" nullable:"false" doc:"Those whose turns failed, the worst first."`
	Gateways      []FailingMember `json:"gateways" nullable:"false" doc:"Those whose complaints ended turns, the worst first."`
	Interruptions []Interruption  `json:"interruptions" nullable:"false" doc:"When this gateway heard no quorum, or did not run. Newest first."`
}

// Interruption is an outage of signers as one gateway saw it, or a pause of that gateway.
type Interruption struct {
	BeganMs        uint64   `json:"began_ms" doc:"A signer is missed only after 4 s, so an outage began that much earlier."`
	EndedMs        uint64   `json:"ended_ms,omitempty" doc:"Absent while it lasts."`
	MissingSigners []string `json:"missing_signers,omitempty" nullable:"false" doc:"The names of those that it did not hear. Absent for a pause, whose hand-offs it saw late or not at all."`
}

// HandOff is the end of a turn that failed.
type HandOff struct {
	TimeMs         uint64   `json:"time_ms" doc:"When this gateway saw it."`
	Turn           Turn     `json:"turn" doc:"The turn that it opened."`
	Producer       string   `json:"producer" doc:"The key of the producer that failed."`
	Cause          string   `json:"cause" doc:"How it failed, or unseen."`
	Gateways       []string `json:"gateways" nullable:"false" doc:"The keys of the gateways that complained."`
	Unconfirmed    bool     `json:"unconfirmed,omitempty" doc:"Too few signers have named the producer. If this gateway was away, another may have failed."`
	MissingSigners []string `json:"missing_signers,omitempty" nullable:"false" doc:"If this gateway had just lacked a quorum, the names of the signers that it did not hear. The producer may then be blameless."`
	Again          bool     `json:"again,omitempty" doc:"The producer had gone silent or been passed over in the last 30 s already, so this counts as the same failure."`
}

// FailingMember adds up one producer's or gateway's part in the hand-offs.
type FailingMember struct {
	Key     string `json:"key" doc:"Its node key."`
	Turns   int    `json:"turns" doc:"How many it lost, or complained of."`
	Suspect bool   `json:"suspect" doc:"A producer that fails more than all others together, or a gateway that alone complained of several producers."`
}
