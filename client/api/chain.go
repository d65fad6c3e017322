package api

// Status answers GET /v1/status.
type Status struct {
	ChainID           string  `json:"chain_id" doc:"Names the network. Every signature covers it."`
	Height            uint64  `json:"height" doc:"Of the newest confirmed block."`
	Hash              string  `json:"hash" doc:"Of that block."`
	TimeMs            uint64  `json:"time_ms" doc:"Of the newest block, in Unix milliseconds."`
	AnchoredHeight    uint64  `json:"anchored_height" doc:"Blocks up to this one are anchored or final. A reorg of the base chain may lower it."`
	FinalHeight       uint64  `json:"final_height" doc:"Blocks up to this one are final. It never falls."`
	Base              BaseTip `json:"base" doc:"The tip of the base chain's heaviest fork."`
	Producer          string  `json:"producer" doc:"The key of the producer whose turn it is."`
	Turn              Turn    `json:"turn" doc:"The turn that is open."`
	SignerEpoch       uint64  `json:"signer_epoch" doc:"Of the next block: how many switches there have been."`
	BlockIntervalMs   uint64  `json:"block_interval_ms" doc:"The time between blocks, by the settings in force. Signers can change it, so do not take it from the genesis."`
	BacklogMs         uint64  `json:"backlog_ms" doc:"How long the oldest transfer here that could execute has waited. In calm running it stays under the block interval plus three quarters of the slack."`
	Halted            bool    `json:"halted" doc:"An alarm has stopped this gateway from showing anything that is not final."`
	CutOff            bool    `json:"cut_off" doc:"This gateway cannot reach the chain, which may have gone on without it."`
	BaseLags          bool    `json:"base_lags,omitempty" doc:"Others have read more of the base chain, or may have, so more may be anchored and final than this gateway shows. Ask another."`
	MissingSigners    []int   `json:"missing_signers,omitempty" nullable:"false" doc:"The indexes of the signers that have not told this gateway for 4 s that they can vote. Nothing proves it."`
	Alarms            []Alarm `json:"alarms" nullable:"false" doc:"Empty while all is well."`
	Gateway           string  `json:"gateway,omitempty" doc:"This gateway's key, by which the settings may list it. Nothing proves it."`
	Version           string  `json:"version" doc:"Of this gateway's program."`
	RuleVersion       uint32  `json:"rule_version" doc:"In force for the next block."`
	NewestRuleVersion uint32  `json:"newest_rule_version" doc:"The last that this gateway's program knows."`
	Devnet            bool    `json:"devnet" doc:"The routes under /v1/devnet/ exist."`
}

// BaseTip names a base block.
type BaseTip struct {
	Height uint64 `json:"height" doc:"On the base chain."`
	Hash   string `json:"hash" doc:"Of the base block."`
}

// Alarm reports something outside the protocol's assumptions.
type Alarm struct {
	Kind   string `json:"kind" doc:"A short name, as in the metrics."`
	Detail string `json:"detail" doc:"What is wrong, for people."`
}

// Turn is a producer's right to make blocks. Turns are ordered by their fields, in order.
type Turn struct {
	Rung    uint32 `json:"rung" doc:"How many hand-offs there have been under rule version 2."`
	Work    string `json:"work" doc:"Cumulative work of the base block, in hex."`
	Base    string `json:"base" doc:"Hash of the base block. A hand-off above rung 0 has none, so this and work are all zeros."`
	Attempt uint32 `json:"attempt" doc:"0 for the winner, and more for a hand-off."`
}

// Block answers GET /v1/blocks/{height}, and is the data of a block event.
type Block struct {
	Height        uint64      `json:"height" doc:"Block 0 is the genesis."`
	Hash          string      `json:"hash" doc:"Of its header."`
	Parent        string      `json:"parent" doc:"The hash of the block before it."`
	Producer      string      `json:"producer" doc:"The key of the producer that made it."`
	Turn          Turn        `json:"turn" doc:"The turn in which it was made."`
	TimeMs        uint64      `json:"time_ms" doc:"In Unix milliseconds."`
	Status        string      `json:"status" enum:"confirmed,anchored,final" doc:"That of every transfer in it."`
	Depth         uint64      `json:"depth" doc:"Of the first anchor that covers it; 0 if there is none."`
	Anchor        *Anchor     `json:"anchor,omitempty" doc:"The first anchor that covers it."`
	StateRoot     string      `json:"state_root" doc:"The hash of all accounts after it. Balance proofs lead to it."`
	TransferCount uint32      `json:"transfer_count" doc:"How many transfers it holds."`
	Header        string      `json:"header" doc:"Raw."`
	Certificate   Certificate `json:"certificate" doc:"Empty for block 0, which is the genesis."`
	Signed        string      `json:"signed" doc:"Raw: the header, any mandate or switch, and the certificate."`
	Proof         string      `json:"proof,omitempty" doc:"With proof=true: a proof of the header."`
	Transfers     []string    `json:"transfers,omitzero" required:"false" nullable:"false" doc:"With transfers=true: raw."`
}

// BlockSettlement answers GET /v1/blocks/{height}/settlement.
type BlockSettlement struct {
	Settlement string `json:"settlement,omitempty" doc:"Raw, as in a receipt: the path to the block's anchor, and the base headers that bury it. Absent until the block is anchored."`
}

// BlockPath answers GET /v1/blocks/{height}/path.
type BlockPath struct {
	Path []string `json:"path" nullable:"false" doc:"The hashes that lead from the block's own to the history root in the later block's header, the lowest first."`
}

// Blocks answers GET /v1/blocks.
type Blocks struct {
	Blocks []Block `json:"blocks" nullable:"false" doc:"Newest first."`
}

// BlockTransfers answers GET /v1/blocks/{height}/transfers.
type BlockTransfers struct {
	Transfers     []Transfer `json:"transfers" nullable:"false" doc:"In the block's order."`
	TransferCount uint32     `json:"transfer_count" doc:"Of the whole block."`
}

// Certificate is the sum of the votes of 70% of weight.
type Certificate struct {
	Signers   []int  `json:"signers" nullable:"false" doc:"Indexes into the signer set."`
	Signature string `json:"signature" doc:"The sum of those signers' BLS signatures."`
}

// Anchor is a fast block written into a base block. It is also the data of an
// anchor event and of a final event.
type Anchor struct {
	Height uint64  `json:"height" doc:"It covers all blocks up to this one."`
	Hash   string  `json:"hash" doc:"Of the block at that height."`
	Base   BaseTip `json:"base" doc:"The base block that holds it."`
	Depth  uint64  `json:"depth" doc:"1 while its base block is the tip. At 6 it is final."`
}

// Signers answers GET /v1/signers.
type Signers struct {
	Epoch       uint64   `json:"epoch" doc:"How many switches there have been, of signers or of settings."`
	Generation  uint64   `json:"generation" doc:"How many of those changed the signers."`
	Hash        string   `json:"hash" doc:"Of the set, as headers name it."`
	TotalWeight uint64   `json:"total_weight" doc:"A quorum is 70% of it."`
	Signers     []Signer `json:"signers" nullable:"false" doc:"In the order of their indexes."`
	Switches    []Switch `json:"switches" nullable:"false" doc:"Every switch so far, of signers or of settings, oldest first."`
}

// LineagePage is how many changes of signers a Lineage has, unless it is the last. With 200 signers they take 3 MB.
const LineagePage = 32

// Lineage answers GET /v1/lineage.
type Lineage struct {
	Switches string `json:"switches" doc:"Raw: a list of switch blocks, oldest first, as at the end of a proof. If there are 32, check them and ask again."`
}

// Signer is a member of a signer set.
type Signer struct {
	Index      int    `json:"index" doc:"Its place in the set, by which certificates name it."`
	Name       string `json:"name" doc:"For people."`
	Key        string `json:"key" doc:"Its ed25519 key, by which peers know it."`
	VoteKey    string `json:"vote_key" doc:"Its BLS key, which signs its votes."`
	Possession string `json:"possession" doc:"Proves that it has the vote key's secret."`
	Weight     uint64 `json:"weight" doc:"What its vote counts for."`
	Address    string `json:"address" doc:"Where peers reach it."`
}

// Switch is a block that changed the signer set or the settings.
type Switch struct {
	Height         uint64 `json:"height" doc:"Of the block that holds it."`
	Epoch          uint64 `json:"epoch" doc:"That begins at the next height."`
	ChangesSigners bool   `json:"changes_signers" doc:"False if it changed only the settings."`
	Signed         string `json:"signed" doc:"Raw: the header, the switch with its approval, and the certificate. Empty if known_signers covers it."`
}

// SwitchRequest is the body of POST /v1/signers/switch.
type SwitchRequest struct {
	Switch string `json:"switch" doc:"Raw: the epoch, any new set, and the settings, with the approval of 70% of the old weight."`
}

// SwitchReply answers POST /v1/signers/switch.
type SwitchReply struct {
	Epoch uint64 `json:"epoch" doc:"The switch is in force once /v1/signers shows this epoch. Until then, sending it again is safe."`
}

// Tenures answers GET /v1/tenures.
type Tenures struct {
	Tenures []Tenure `json:"tenures" nullable:"false" doc:"Newest first."`
	Next    uint64   `json:"next_before,omitempty" doc:"Send it as before for the next page. Absent at the end."`
}

// Tenure is a turn that made blocks. It is also the data of a tenure event.
type Tenure struct {
	Turn        Turn     `json:"turn" doc:"The turn itself."`
	Producer    string   `json:"producer" doc:"The key of the turn's producer."`
	Cause       string   `json:"cause" doc:"Why the turn began, as its producer claims. Nobody signs this, so blame no one by it."`
	Ranking     []string `json:"ranking" nullable:"false" doc:"The producers' keys, the winner first. For a hand-off above rung 0, the standing producers'."`
	BaseHeight  *uint64  `json:"base_height,omitempty" doc:"Absent if this gateway does not know the turn's base block."`
	FirstHeight uint64   `json:"first_height" doc:"Of its first block."`
	LastHeight  uint64   `json:"last_height" doc:"Of its last block so far."`
	Blocks      uint64   `json:"blocks" doc:"How many it made."`
	Orphaned    bool     `json:"orphaned" doc:"Its base block is not on the heaviest fork."`
	Adopted     bool     `json:"adopted" doc:"It is orphaned, and a tenure of the heaviest fork has built on its blocks."`
}

// EvidenceList answers GET /v1/evidence.
type EvidenceList struct {
	Evidence []Evidence `json:"evidence" nullable:"false" doc:"Empty while nobody is known to have lied."`
}

// Evidence proves that somebody lied.
type Evidence struct {
	Kind      string   `json:"kind" enum:"propose,pledge,lock,sign,rival,mandate" doc:"The statement that was signed twice; rival for a certified block of another chain; or mandate for one whose ranking contradicts its base block."`
	Verdict   string   `json:"verdict,omitempty" enum:"contradicts_final,forks_above_final,untraced" doc:"Of a rival."`
	Height    uint64   `json:"height" doc:"Of the block that was lied about, if there is one."`
	Turn      Turn     `json:"turn" doc:"Of the lie, if its statement names one."`
	Hashes    []string `json:"hashes" nullable:"false" doc:"The two things that were signed. Of a mandate: its ranking and, while this gateway has the base block, the true one."`
	Convicted []string `json:"convicted" nullable:"false" doc:"The keys of those who signed both, or who signed the mandate."`
	Raw       string   `json:"raw" doc:"The proof itself."`
}

// Base answers GET /v1/base.
type Base struct {
	Tip    BaseTip     `json:"tip" doc:"Of the heaviest fork."`
	Blocks []BaseBlock `json:"blocks" nullable:"false" doc:"Recent base blocks of every fork that this gateway saw, lowest first."`
}

// BaseBlock is a block of the base chain.
type BaseBlock struct {
	Height      uint64       `json:"height" doc:"On the base chain."`
	Hash        string       `json:"hash" doc:"Of its header."`
	Parent      string       `json:"parent" doc:"The hash of the base block before it."`
	Work        string       `json:"work" doc:"Cumulative, in hex."`
	TimeMs      uint64       `json:"time_ms" doc:"In Unix milliseconds."`
	Orphaned    bool         `json:"orphaned" doc:"It is not on the heaviest fork."`
	Header      string       `json:"header" doc:"Raw."`
	Ranking     []string     `json:"ranking" nullable:"false" doc:"The producers' keys, the winner first."`
	Commitments []Commitment `json:"commitments" nullable:"false" doc:"The bids that it holds, largest first; at most 100."`
	Anchors     []Anchor     `json:"anchors" nullable:"false" doc:"As posted, valid or not."`
}

// Commitment is a producer's bid for a tenure.
type Commitment struct {
	Producer string `json:"producer" doc:"The bidder's key."`
	Burn     uint64 `json:"burn,string" doc:"What it burnt, in the base chain's coin."`
	Late     bool   `json:"late" doc:"It was meant for an earlier base block, so it cannot win."`
}

// The names of the events of GET /v1/events.
const (
	EventBlock    = "block"    // a Block
	EventTransfer = "transfer" // a Transfer of one of the accounts given with ?account=
	EventTenure   = "tenure"   // a Tenure, before its first block
	EventAnchor   = "anchor"   // an Anchor
	EventFinal    = "final"    // an Anchor
	EventReorg    = "reorg"    // a Reorg
)

// Reorg is the data of a reorg event.
type Reorg struct {
	Depth          uint64  `json:"depth" doc:"How many base blocks were dropped; 0 if this gateway never saw the fork that lost."`
	Old            BaseTip `json:"old" doc:"The base tip before the reorg. If depth is 0, only its hash is known."`
	New            BaseTip `json:"new" doc:"The base tip after it."`
	AnchoredHeight uint64  `json:"anchored_height" doc:"Blocks above it are confirmed again until they get a new anchor."`
}

// KnownSignersParam names the query parameter by which a client has a proof leave out the changes of signers that it knows.
const KnownSignersParam = "known_signers"

// Present proves which block is the newest.
type Present struct {
	Height uint64 `json:"height" doc:"No higher block had been confirmed when the request came."`
	TimeMs uint64 `json:"time_ms" doc:"The date of that block."`
	Proof  string `json:"proof" doc:"The signers' answers to the nonce, and a proof of that block's header, in hex."`
}
