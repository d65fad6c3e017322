package api

// Settings answers GET /v1/settings. Raw is proven by its hash in a header.
type Settings struct {
	Hash            string   `json:"hash" doc:"As in the next_settings of the header before height."`
	Raw             string   `json:"raw" doc:"The bytes that are hashed."`
	Height          uint64   `json:"height" doc:"They are in force at this height: by default, that of the next block."`
	SinceHeight     uint64   `json:"since_height" doc:"They have not changed since this height."`
	RuleVersion     uint32   `json:"rule_version" doc:"A program that does not know this version of the rules must stop."`
	BlockIntervalMs uint64   `json:"block_interval_ms" doc:"The time between blocks."`
	SlackMs         uint64   `json:"slack_ms" doc:"How long a block may be overdue before signers replace its producer."`
	MaxBlockBytes   uint64   `json:"max_block_bytes" doc:"Of transfers."`
	MinFee          uint64   `json:"min_fee,string" doc:"The least fee of a transfer."`
	Reserve         uint64   `json:"reserve,string" doc:"The least amount that can create an account."`
	PromisedRate    uint32   `json:"promised_rate" doc:"Transfers a second that producers must take from a listed gateway that has no rate of its own."`
	GatewayRates    []uint32 `json:"gateway_rates" nullable:"false" doc:"What they must take from each of gateways, in that order."`
	NetworkAccount  string   `json:"network_account" doc:"It receives the least fee of each transfer, and nobody can spend from it."`
	Standing        []Member `json:"standing" nullable:"false" doc:"The producers that are ranked without bidding."`
	Gateways        []Member `json:"gateways" nullable:"false" doc:"The gateways that producers must serve first."`
	Keepers         []Member `json:"keepers" nullable:"false" doc:"From rule version 2: the listed gateways that must all have archived a block before signers drop it."`
	SimulatorKey    string   `json:"simulator_key,omitempty" doc:"From rule version 2: the key with which the simulated base chain must sign."`
	Proof           string   `json:"proof,omitempty" doc:"With proof=true: a proof of the header before height."`
}

// Member is a producer or a gateway that the settings name.
type Member struct {
	Name    string `json:"name" doc:"For people."`
	Key     string `json:"key" doc:"Its ed25519 key, by which peers know it."`
	Address string `json:"address" doc:"Where peers reach it."`
}
