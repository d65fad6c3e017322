package ledger

import (
	"crypto"
	"crypto/ed25519"
	"crypto/sha256"
	"slices"
	"strconv"
	"sync"

	voi "github.com/oasisprotocol/curve25519-voi/primitives/ed25519"

	"github.com/tallyport/quillway/ledger/codec"
)

// DevKey is the private key of devnet account i. Everyone knows it.
func DevKey(i uint64) ed25519.PrivateKey {
	seed := sha256.Sum256(strconv.AppendUint([]byte("quillway/dev/"), i, 10))
	return ed25519.PrivateKey(voi.NewKeyFromSeed(seed[:]))
}

// DevFollower is the number of the key that every private devnet lists as a follower. It has no account.
const DevFollower = 9_000_000_000

// IdleAccount is the address of a devnet account that only takes up room. Nobody has its private
// key, which makes tens of millions of them quick to derive.
func IdleAccount(i uint64) Key {
	return sha256.Sum256(strconv.AppendUint(append(make([]byte, 0, 40), "quillway/idle/"...), i, 10))
}

// DevOpening says how to derive a devnet's opening accounts, which all have the same balance.
type DevOpening struct {
	Keyed   uint64 `json:"keyed"`
	Balance uint64 `json:"balance,string"`
	// Money adds accounts for the DevCurrencies. The chain id covers it through the opening's root, and not by itself.
	Money bool `json:"money,omitempty"`
	// Gap is how many idle accounts follow each that can be spent from. The chain id covers it as it does Money.
	Gap uint32 `json:"gap,omitempty"`
	// Private hashes the accounts as a private network does. The chain id covers it likewise.
	Private bool `json:"private,omitempty"`
}

// Code implements codec.Value.
func (d *DevOpening) Code(c *codec.Codec) {
	c.U64(&d.Keyed)
	c.U64(&d.Balance)
}

// Owned is how many of the opening accounts can be spent from. With no Gap they come first.
func (d *DevOpening) Owned() uint64 {
	if d.Money {
		return 3*d.Keyed + 4
	}
	return d.Keyed
}

// Supply is what so many opening accounts hold in one of the DevCurrencies. With Money they must be at least Owned.
func (d *DevOpening) Supply(accounts uint64, currency uint8) uint64 {
	var pesos uint64
	if d.Money {
		pesos = d.Keyed + 2
	}
	if currency == DevMXN {
		return pesos * d.Balance
	}
	return (accounts - pesos) * d.Balance
}

// Account returns the address of opening account i.
func (d *DevOpening) Account(i uint64) Key {
	stride := uint64(d.Gap) + 1
	if i%stride != 0 || i/stride >= d.Owned() {
		return IdleAccount(i)
	}
	i /= stride
	switch role := i - 3*d.Keyed; {
	case i < d.Keyed:
		return KeyOf(DevKey(i))
	case i < 2*d.Keyed:
		return DevPesos(i - d.Keyed).Address()
	case i < 3*d.Keyed:
		return DevShared(i - 2*d.Keyed).Address()
	case role < 2:
		return DevIssuer(uint8(role)).Address()
	default:
		return DevFreezer(uint8(role - 2)).Address()
	}
}

// DevOpener is the number of a key whose accounts are openers, on a devnet that has any.
const DevOpener = 9

// The numbers of the DevCurrencies.
const DevUSD, DevMXN = 0, 1

// DevCurrencies are those of a devnet with money. Only pesos have a seizer apart from their issuer. The supplies are left for
// DevOpening.Supply.
func DevCurrencies() Currencies { return slices.Clone(devCurrencies()) }

var devCurrencies = sync.OnceValue(func() Currencies {
	return Currencies{
		DevUSD: {Code: "USD", Decimals: 2, MinFee: 1, Reserve: 100, Issuer: DevIssuer(DevUSD).Address(), Freezer: DevFreezer(DevUSD).Address()},
		DevMXN: {Code: "MXN", Decimals: 2, MinFee: 20, Reserve: 2000, Issuer: DevIssuer(DevMXN).Address(), Freezer: DevFreezer(DevMXN).Address(), Seizer: DevSeizer(DevMXN).Address()},
	}
})

// A DevOwner is an account under a policy of devnet keys.
type DevOwner struct {
	Policy   Policy
	Currency uint8
	Signers  []crypto.Signer // of all its keys
}

// NewDevOwner returns the account that any needed of these keys own. They must make a valid policy.
func NewDevOwner(currency uint8, needed int, keys ...ed25519.PrivateKey) DevOwner {
	owner, public := DevOwner{Currency: currency}, make([]Key, len(keys))
	for i, key := range keys {
		owner.Signers, public[i] = append(owner.Signers, key), KeyOf(key)
	}
	owner.Policy, _ = NewPolicy(needed, public...) // if it is not valid, nothing can be signed under it
	return owner
}

// DevPesos is the account in pesos of DevKey(i) alone.
func DevPesos(i uint64) DevOwner { return NewDevOwner(DevMXN, 1, DevKey(i)) }

// DevShared is an account in dollars for any three of DevKey(i) and four co-signers, who are the same for every i.
func DevShared(i uint64) DevOwner {
	others := devCosigners()
	return NewDevOwner(DevUSD, 3, DevKey(i), others[0], others[1], others[2], others[3])
}

var devCosigners = sync.OnceValue(func() (keys [4]ed25519.PrivateKey) {
	for i := range keys {
		keys[i] = DevKey(9_000_000_001 + uint64(i)) // past any devnet's own accounts
	}
	return keys
})

// DevIssuer is any two of the devnet keys 101 to 103 for dollars, and of 201 to 203 for pesos.
func DevIssuer(currency uint8) DevOwner {
	hundred := 100 * (uint64(currency) + 1)
	return NewDevOwner(currency, 2, DevKey(hundred+1), DevKey(hundred+2), DevKey(hundred+3))
}

// DevFreezer is either of the devnet keys 104 and 105 for dollars, and of 204 and 205 for pesos.
func DevFreezer(currency uint8) DevOwner {
	hundred := 100 * (uint64(currency) + 1)
	return NewDevOwner(currency, 1, DevKey(hundred+4), DevKey(hundred+5))
}

// DevSeizer is any two of the devnet keys 206 to 208 for pesos, and of 106 to 108 for dollars.
func DevSeizer(currency uint8) DevOwner {
	hundred := 100 * (uint64(currency) + 1)
	return NewDevOwner(currency, 2, DevKey(hundred+6), DevKey(hundred+7), DevKey(hundred+8))
}

// Address is the account's.
func (o DevOwner) Address() Key { return o.Policy.Address(o.Currency) }

// Sign makes a transfer from the account, signed by its first keys.
func (o DevOwner) Sign(chainID Hash, p Payment) (Transfer, error) {
	return p.SignAs(chainID, o.Address(), o.Policy, o.Signers[:o.Policy.Needed]...)
}
