// Package api holds the JSON requests and replies of a gateway's HTTP API.
// It is shared by the gateway and its clients, and imports nothing of either.
//
// Hashes, keys and raw bytes are hex; amounts are decimal strings; heights and
// nonces are numbers. The doc tags become the OpenAPI description.
package api

// SeenHeader carries the read token. Every reply has one, and a request that
// sends it back is never answered from an older state, on any gateway.
const SeenHeader = "Quillway-Seen"

// LeastToken is the token of a client that has seen next to nothing. No gateway is behind it, and like any token it lets a read
// rest on the signers' word of the last 2.5 s, in place of a new round trip to them.
const LeastToken = "0000000000000000-1"

// MaxBatch is the most transfers that one batch may hold.
const MaxBatch = 8192

// The statuses of a transfer. A block has the middle three.
const (
	Pending   = "pending"
	Confirmed = "confirmed"
	Anchored  = "anchored"
	Final     = "final"
	Rejected  = "rejected"
)

// ReasonCutOff comes with Pending from a gateway that cannot reach the chain. It keeps the transfer,
// but another gateway will confirm the same bytes sooner.
const ReasonCutOff = "cut_off"

// SubmitRequest is the body of POST /v1/transfers.
type SubmitRequest struct {
	Transfer string `json:"transfer" doc:"The signed transfer, in hex."`
}

// BatchRequest is the body of POST /v1/transfers/batch.
type BatchRequest struct {
	Transfers []string `json:"transfers" maxItems:"8192" nullable:"false" doc:"Signed transfers, in hex."`
}

// EventsRequest is the body of POST /v1/events.
type EventsRequest struct {
	Accounts []string `json:"accounts" maxItems:"1000" nullable:"false" doc:"The addresses whose transfers to send."`
}

// Result is what became of a submitted transfer. In a batch, a refused
// transfer has a Code and Retry in place of a Status.
type Result struct {
	ID         string `json:"id,omitempty" doc:"Absent only if the transfer could not be parsed."`
	Status     string `json:"status,omitempty" enum:"pending,confirmed,anchored,final,rejected" doc:"Absent if the transfer was refused."`
	Height     uint64 `json:"height,omitempty" doc:"Of its block, once confirmed."`
	BlockHash  string `json:"block_hash,omitempty" doc:"Of its block, once confirmed."`
	WaitingFor string `json:"waiting_for,omitempty" doc:"While pending: block, nonce N (which this gateway lacks), or what nonce N needs: funds, a higher fee, the receiver's reserve, an unfreeze, a freeze, the signers' role, its pocket, an opener, the other leg or a replacement. A transfer with a ref names no nonce, and may also wait for the block that its claim names."`
	TimeMs     uint64 `json:"time_ms,omitempty" doc:"When its block was sealed, in Unix milliseconds, once confirmed."`
	Reason     string `json:"reason,omitempty" enum:"expired,nonce_used,ref_used,lapsed,fenced,keys_changed,wrong_keys,cut_off" doc:"Why it was rejected; or, while pending, cut_off if this gateway cannot reach the chain and the same bytes should go to another."`
	Winner     string `json:"winner,omitempty" doc:"With ref_used: the id of the transfer that used the ref, if this gateway knows it."`
	Skipped    int    `json:"skipped,omitempty" doc:"Of a confirmed bulk transfer: how many of its rows were not paid. Its receipt says which."`
	Code       string `json:"code,omitempty" doc:"In a batch: why it was refused, as in a problem document."`
	Retry      *bool  `json:"retry,omitempty" doc:"With code: whether the same bytes may succeed later."`
	Detail     string `json:"detail,omitempty" doc:"With code: the same, for people."`
	Needed     uint64 `json:"needed,omitempty,string" doc:"With fee_too_low or fee_too_high, the least fee; with below_reserve, the reserve."`
	Receipt    string `json:"receipt,omitempty" doc:"With proof=true, once a single transfer is confirmed: its binary receipt, in hex. If it is absent, fetch it."`
}

// Retryable reports whether the transfer was refused but may succeed later.
func (r Result) Retryable() bool { return r.Retry != nil && *r.Retry }

// BatchReply answers POST /v1/transfers/batch.
type BatchReply struct {
	Results []Result `json:"results" nullable:"false" doc:"In the order of the request."`
	Bundle  string   `json:"bundle,omitempty" doc:"With proof=true: the binary bundle of the confirmed transfers' receipts, in hex. Fetch any that it leaves out."`
}

// Transfer answers GET /v1/transfers/{id}, and is an entry of an account's
// history and the data of a transfer event.
type Transfer struct {
	ID            string `json:"id" doc:"The SHA-256 of the message that was signed. It is the same whichever keys of a policy signed."`
	Status        string `json:"status" enum:"pending,confirmed,anchored,final,rejected" doc:"Only pending is not saved, and only rejected can never be confirmed."`
	Height        uint64 `json:"height,omitempty" doc:"Of its block, once confirmed."`
	BlockHash     string `json:"block_hash,omitempty" doc:"Of its block, once confirmed."`
	TimeMs        uint64 `json:"time_ms,omitempty" doc:"When its block was sealed, in Unix milliseconds, once confirmed."`
	Index         uint32 `json:"index" doc:"Its position in its block, once confirmed."`
	Depth         uint64 `json:"depth" doc:"Of the first anchor that covers it; 0 if there is none."`
	WaitingFor    string `json:"waiting_for,omitempty" doc:"While pending: block, nonce N (which this gateway lacks), or what nonce N needs: funds, a higher fee, the receiver's reserve, an unfreeze, a freeze, the signers' role, its pocket, an opener, the other leg or a replacement. A transfer with a ref names no nonce, and may also wait for the block that its claim names."`
	Reason        string `json:"reason,omitempty" enum:"expired,nonce_used,ref_used,lapsed,fenced,keys_changed,wrong_keys,cut_off" doc:"Why it was rejected; or, while pending, cut_off if this gateway cannot reach the chain and the same bytes should go to another."`
	Winner        string `json:"winner,omitempty" doc:"With ref_used: the id of the transfer that used the ref, if this gateway knows it."`
	Kind          string `json:"kind" enum:"pay,freeze,unfreeze,seize,admit,hold,take,return,exchange,rekey,bulk,skipped" doc:"Each moves its amount. A freeze, unfreeze, admit or rekey applies to the receiver."`
	Currency      uint8  `json:"currency" doc:"The number of the currency of the amount and the fee. The settings give its code and decimals."`
	From          string `json:"from" doc:"The sender's address, in hex."`
	To            string `json:"to" doc:"The receiver's address, in hex."`
	FromAddress   string `json:"from_address" doc:"The sender in bech32m."`
	ToAddress     string `json:"to_address" doc:"The receiver in bech32m."`
	Amount        uint64 `json:"amount,string" doc:"What the receiver gets."`
	Fee           uint64 `json:"fee,string" doc:"What the sender pays besides the amount."`
	Nonce         uint64 `json:"nonce" doc:"Its place among its sender's transfers, which count from 0 with no gaps. With a ref, it is only the sender's nonce after the block since."`
	ValidUntil    uint64 `json:"valid_until" doc:"The last height that may include it, or 0 for none."`
	DeadlineMs    uint64 `json:"deadline_ms,omitempty" doc:"The latest time of a block that may include it, in Unix milliseconds."`
	Memo          string `json:"memo" doc:"In hex."`
	Tag           string `json:"tag,omitempty" doc:"In hex: the 8 random bytes that tell this payment from an equal one, if it has them."`
	Ref           string `json:"ref,omitempty" doc:"In hex: the 16 bytes that the ledger pays at most once for this sender, if it has them."`
	Since         uint64 `json:"since,omitempty" doc:"With a ref: the height up to which the sender has proven it unused."`
	Close         bool   `json:"close,omitempty" doc:"It pays nothing and only uses its ref up, so this is no deposit."`
	Pocket        string `json:"pocket,omitempty" doc:"In a hold, take or exchange: the pocket's terms, in hex."`
	HoldSeconds   uint32 `json:"hold_seconds,omitempty" doc:"How long a hold keeps its pocket open."`
	Refund        bool   `json:"refund,omitempty" doc:"A pocket pays its own home, so this is no deposit."`
	Home          string `json:"home,omitempty" doc:"In a hold, take or exchange: the pocket's home, in hex."`
	Payee         string `json:"payee,omitempty" doc:"In a hold, take or exchange: the pocket's payee, in hex."`
	Generation    uint32 `json:"generation,omitempty" doc:"How often the sender's keys had changed when it was signed."`
	NewGeneration uint32 `json:"new_generation,omitempty" doc:"In a rekey: how often the receiver's keys have then changed."`
	NewSpender    string `json:"new_spender,omitempty" doc:"In a rekey: the policy that signs the receiver's transfers from the next block on, in hex."`
	NewMaster     string `json:"new_master,omitempty" doc:"In a rekey that names one: the policy that approves the receiver's later changes, in hex."`
	Rows          int    `json:"rows,omitempty" doc:"Of a bulk transfer: how many rows it has. In its block each follows it, as a transfer of its own."`
	Skipped       int    `json:"skipped,omitempty" doc:"Of a confirmed bulk transfer: how many of its rows were not paid. Its receipt says which."`
	Row           bool   `json:"row,omitempty" doc:"It is a row of a bulk transfer, and so has no signature of its own."`
	Raw           string `json:"transfer" doc:"The signed transfer, in hex."`
}

// Receipt answers GET /v1/transfers/{id}/receipt and GET /v1/accounts/{address}/refs/{ref}. Only Receipt is proof: a
// verifier must compare the other fields with what it proves.
type Receipt struct {
	ID        string `json:"id" doc:"Of the transfer."`
	Status    string `json:"status" enum:"confirmed,anchored,final" doc:"What the receipt proves."`
	Height    uint64 `json:"height" doc:"Of the transfer's block."`
	BlockHash string `json:"block_hash" doc:"Of the transfer's block."`
	TimeMs    uint64 `json:"time_ms" doc:"When its block was sealed, in Unix milliseconds."`
	Receipt   string `json:"receipt" doc:"The binary receipt, in hex: the transfer, its Merkle path, the header and the certificate; once anchored, also the path to the anchor and the base headers that bury it."`
}

// Bundle answers GET /v1/accounts/{address}/receipts. Only Bundle is proof.
type Bundle struct {
	Bundle     string `json:"bundle" doc:"The binary bundle of receipts, in hex, in the chain's order. It may hold none."`
	NextHeight uint64 `json:"next_height" doc:"Send it as from_height to go on. That nothing before it was left out is only this gateway's word."`
	NextIndex  uint32 `json:"next_index" doc:"Send it as from_index."`
	More       bool   `json:"more" doc:"There may be more already. Otherwise ask again after a part of the block interval."`
}

// Account answers GET /v1/accounts/{address}.
type Account struct {
	Balance  uint64 `json:"balance,string" doc:"It leaves out pending transfers."`
	Nonce    uint64 `json:"nonce" doc:"The next to confirm."`
	Currency uint8  `json:"currency" doc:"The number of the balance's currency. From rule version 2 the address fixes it."`
	Frozen   bool   `json:"frozen" doc:"Its owner cannot send, and its currency's seizer can. It can still be paid."`
	Fenced   bool   `json:"fenced,omitempty" doc:"It has made a transfer with a ref, so its owner can send none with a tag."`
	Rekeyed  bool   `json:"rekeyed,omitempty" doc:"Its keys have changed, so its transfers must name their generation."`
	Opened   bool   `json:"opened,omitempty" doc:"An opener has opened it, and it has never had money."`
	Deadline uint64 `json:"deadline,omitempty" doc:"Of a pocket: the last height at which its takers can send."`
	Height   uint64 `json:"height" doc:"The block after which this was so."`
	Proof    string `json:"proof,omitempty" doc:"With proof=true, for an account that exists: the binary balance proof, in hex."`
	Settings string `json:"settings,omitempty" doc:"With known_settings, if the proof's header names other settings for the next block: those, in hex."`
}

// Opening answers GET /v1/accounts/{address}/opening.
type Opening struct {
	Balance uint64 `json:"balance,string" doc:"At block 0."`
	Proof   string `json:"proof" doc:"The binary opening proof, in hex. It leads to the root in the genesis."`
}

// History answers GET /v1/accounts/{address}/transfers.
type History struct {
	Transfers  []Transfer `json:"transfers" nullable:"false" doc:"In the order that was asked for."`
	Next       string     `json:"next_cursor,omitempty" doc:"Send it as cursor, to any gateway, for the next page. Absent at the end. A page may be short or empty before the end."`
	Height     uint64     `json:"height" doc:"The history is complete up to this block."`
	TimeMs     uint64     `json:"time_ms" doc:"Of that block. A period that ends later may yet get more transfers."`
	FromHeight uint64     `json:"from_height" doc:"The first block of the period that was asked for."`
	ToHeight   uint64     `json:"to_height" doc:"Its last block so far. It is below from_height if the period has none."`
}
