package api

// Settings answers GET /v1/settings. Raw is proven by its hash in a header.
type Settings struct {
	Hash            string     `json:"hash" doc:"As in the next_settings of the header before height."`
	Raw             string     `json:"raw" doc:"The bytes that are hashed."`
	Height          uint64     `json:"height" doc:"They are in force at this height: by default, that of the next block."`
	SinceHeight     uint64     `json:"since_height" doc:"They have not changed since this height."`
	RuleVersion     uint32     `json:"rule_version" doc:"A node that does not know this version of the rules must stop. A wallet that knows version 4 goes on below 50."`
	BlockIntervalMs uint64     `json:"block_interval_ms" doc:"The time between blocks."`
	SlackMs         uint64     `json:"slack_ms" doc:"How long a block may be overdue before signers replace its producer."`
	MaxBlockBytes   uint64     `json:"max_block_bytes" doc:"Of transfers."`
	MinFee          uint64     `json:"min_fee,string" doc:"The least fee of a transfer in currency 0, in which plain keys pay."`
	Reserve         uint64     `json:"reserve,string" doc:"The least amount that can create an account in currency 0."`
	Currencies      []Currency `json:"currencies" nullable:"false" doc:"In the order of their numbers. There is always a currency 0."`
	PromisedRate    uint32     `json:"promised_rate" doc:"Transfers a second that producers must take from a listed gateway that has no rate of its own."`
	GatewayRates    []uint32   `json:"gateway_rates" nullable:"false" doc:"What they must take from each of gateways, in that order."`
	NetworkAccount  string     `json:"network_account" doc:"It receives the least fee of each transfer in currency 0, and nobody can spend from it."`
	Standing        []Member   `json:"standing" nullable:"false" doc:"The producers that are ranked without bidding."`
	Gateways        []Member   `json:"gateways" nullable:"false" doc:"The gateways that producers must serve first."`
	Keepers         []Member   `json:"keepers" nullable:"false" doc:"From rule version 2: the listed gateways that must have archived a block before signers drop it."`
	Copies          int        `json:"copies,omitempty" doc:"From rule version 4: how many keepers are enough. Without it, all are needed."`
	StandIns        bool       `json:"stand_ins,omitempty" doc:"From rule version 4: most keepers' buckets stand in for dead members at a cold start."`
	Private         bool       `json:"private,omitempty" doc:"From rule version 4: accounts and transfers can be read only with a pass."`
	Followers       []string   `json:"followers,omitempty" nullable:"false" doc:"On a private network: the keys that may read everything, besides the members'. In hex."`
	SimulatorKey    string     `json:"simulator_key,omitempty" doc:"From rule version 2: the key with which the simulated base chain must sign."`
	Proof           string     `json:"proof,omitempty" doc:"With proof=true: a proof of the header before height."`
}

// Currency is what the settings say of one. Its amounts count its smallest unit.
type Currency struct {
	Number         uint8    `json:"number" doc:"By which accounts and transfers name it."`
	Code           string   `json:"code" doc:"Such as USD. Currency 0 may have none yet."`
	Decimals       uint8    `json:"decimals" doc:"With 2, an amount of 1250 is shown as 12.50."`
	MinFee         uint64   `json:"min_fee,string" doc:"The least fee of a transfer."`
	Reserve        uint64   `json:"reserve,string" doc:"What a new account must receive, and a sender keep."`
	Supply         uint64   `json:"supply,string" doc:"The sum of all balances, issued or not. It never falls."`
	Issuer         string   `json:"issuer,omitempty" doc:"The account that holds what is not issued, in hex."`
	Freezer        string   `json:"freezer,omitempty" doc:"The account that may freeze and unfreeze others, in hex."`
	Seizer         string   `json:"seizer,omitempty" doc:"The address, in hex, of the policy that may seize from frozen accounts. By default the issuer's."`
	IssuerAddress  string   `json:"issuer_address,omitempty" doc:"The issuer in bech32m."`
	FreezerAddress string   `json:"freezer_address,omitempty" doc:"The freezer in bech32m."`
	SeizerAddress  string   `json:"seizer_address,omitempty" doc:"The seizer in bech32m."`
	Closed         bool     `json:"closed" doc:"A new account is born frozen, and cannot send until it is admitted."`
	Openers        []string `json:"openers,omitempty" nullable:"false" doc:"If there are any, these accounts alone can open an account or a pocket, or send a change of keys. In hex."`
	NetworkAccount string   `json:"network_account" doc:"It receives the fees, and nobody can spend from it. In hex."`
}

// Currencies answers GET /v1/currencies. Nothing in it is proven.
type Currencies struct {
	Height     uint64        `json:"height" doc:"The block after which all of this was so."`
	Currencies []Circulation `json:"currencies" nullable:"false" doc:"In the order of their numbers."`
}

// Circulation says where a currency's supply is.
type Circulation struct {
	Number      uint8  `json:"number" doc:"The settings give its code, decimals and roles."`
	Supply      uint64 `json:"supply,string" doc:"The sum of all balances."`
	Unissued    uint64 `json:"unissued,string" doc:"What the issuer holds."`
	Fees        uint64 `json:"fees,string" doc:"What the network's account holds."`
	Circulating uint64 `json:"circulating,string" doc:"The supply, less unissued and fees."`
}

// Member is a producer or a gateway that the settings name.
type Member struct {
	Name    string `json:"name" doc:"For people."`
	Key     string `json:"key" doc:"Its ed25519 key, by which peers know it."`
	Address string `json:"address" doc:"Where peers reach it."`
}
