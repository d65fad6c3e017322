// Package ledgertest makes small networks whose keys are all known, for tests that need real
// certificates without running nodes.
package ledgertest

import (
	"cmp"
	"crypto/ed25519"
	"crypto/sha256"
	"fmt"
	"slices"
	"time"

	"github.com/tallyport/quillway/ledger"
)

// Signers is a signer set with its secrets.
type Signers struct {
	Set     *ledger.SignerSet
	Keys    []ed25519.PrivateKey
	Secrets []*ledger.VoteSecret
	Voters  []int // if it is set, the others do not vote unless they are named
}

// Key derives a node key from a name.
func Key(name string) ed25519.PrivateKey {
	seed := sha256.Sum256([]byte(name))
	return ed25519.NewKeyFromSeed(seed[:])
}

func signerName(generation uint64, i int) string { return fmt.Sprintf("signer-%d-%d", generation, i) }

// NewSigners makes a set with these weights. Each generation has keys of its own.
func NewSigners(generation uint64, weights ...uint64) *Signers {
	s := &Signers{Set: &ledger.SignerSet{Generation: generation}}
	for i, weight := range weights {
		name := signerName(generation, i)
		key, secret := Key(name), ledger.NewVoteSecret(sha256.Sum256([]byte("vote "+name)))
		s.Keys, s.Secrets = append(s.Keys, key), append(s.Secrets, secret)
		s.Set.Signers = append(s.Set.Signers, ledger.Signer{
			Name: name, Key: ledger.KeyOf(key), VoteKey: secret.Key(), Possession: secret.Possession(), Weight: weight,
		})
	}
	return s
}

// Replacing returns the next set, in which so many signers have passed their weight to new keys. Each generation
// replaces the ones after those that the last did.
func (s *Signers) Replacing(count int) *Signers {
	generation := s.Set.Generation + 1
	next := &Signers{&ledger.SignerSet{Generation: generation, Signers: slices.Clone(s.Set.Signers)}, slices.Clone(s.Keys), slices.Clone(s.Secrets), s.Voters}
	heirs := NewSigners(generation, make([]uint64, count)...)
	for i, heir := range heirs.Set.Signers {
		at := (int(s.Set.Generation)*count + i) % len(s.Keys)
		heir.Weight = s.Set.Signers[at].Weight
		next.Set.Signers[at], next.Keys[at], next.Secrets[at] = heir, heirs.Keys[i], heirs.Secrets[i]
	}
	return next
}

// Certify sums the votes of the given signers, or else of the Voters, or else of all.
func (s *Signers) Certify(chainID ledger.Hash, statement ledger.Statement, signers ...int) ledger.Certificate {
	if len(signers) == 0 {
		signers = s.Voters
	}
	if len(signers) == 0 {
		for i := range s.Secrets {
			signers = append(signers, i)
		}
	}
	certificate := ledger.Certificate{Signers: ledger.NewBitmap(len(s.Secrets))}
	var votes []ledger.VoteSignature
	for _, i := range signers {
		certificate.Signers.Set(i)
		votes = append(votes, s.Secrets[i].Vote(chainID, statement))
	}
	certificate.Signature, _ = ledger.SumVotes(votes) // real votes always add up
	return certificate
}

// Settings are those of Genesis: the newest rules, no fee, and one standing producer.
func Settings() *ledger.Settings { return SettingsUnder(ledger.NewestRuleVersion) }

// SettingsUnder are the Settings, under an earlier version of the rules.
func SettingsUnder(ruleVersion uint32) *ledger.Settings {
	return &ledger.Settings{
		RuleVersion: ruleVersion, MaxBlockBytes: 32 << 20, PromisedRate: ledger.DefaultPromisedRate,
		Standing: ledger.Members{{Name: "producer", Key: ledger.KeyOf(Key("producer")), Address: "127.0.0.1:1"}},
	}
}

// announcedSigners is how many signers of a generation Announce names.
const announcedSigners = 4

// Announce makes the settings a notice of the first signers of a generation, if their rules know of notices. The very
// next block may then hand over to those signers.
func Announce(settings *ledger.Settings, generation uint64) *ledger.Settings {
	if settings.Has(ledger.Notices) {
		additions := settings.Additions()
		additions.Joining = nil
		for i := range announcedSigners {
			additions.Joining = append(additions.Joining, ledger.KeyOf(Key(signerName(generation, i))))
		}
		slices.SortFunc(additions.Joining, func(a, b ledger.Key) int { return slices.Compare(a[:], b[:]) })
		settings.More = additions.More()
	}
	return settings
}

// Founding is Genesis under a version of the rules, with a notice of the next generation, so that SwitchTo may follow.
func (s *Signers) Founding(ruleVersion uint32) *ledger.Genesis {
	genesis := s.Genesis()
	genesis.Settings = *Announce(SettingsUnder(ruleVersion), s.Set.Generation+1)
	return genesis
}

// Genesis founds a network with this set and one producer, whose key is Key("producer"). The
// caller may fill in Opening and Base before using it.
func (s *Signers) Genesis() *ledger.Genesis {
	const easiestBits = 0x207fffff
	start := time.UnixMilli(1_700_000_000_000)
	return &ledger.Genesis{
		Name: "test", TimeMillis: uint64(start.UnixMilli()), BlockIntervalMillis: 2000, Settings: *Settings(),
		Base: ledger.BaseGenesis{
			Header:      ledger.NewBaseHeader(ledger.Hash{}, ledger.Hash{}, start, easiestBits),
			EasiestBits: easiestBits, IntervalMillis: 20_000,
		},
		Ranking: ledger.Ranking{{Key: ledger.KeyOf(Key("producer")), Address: "127.0.0.1:1"}},
		Signers: s.Set,
	}
}

// Next returns a block that passes tip.CheckNext. The caller sets its state and history roots.
func (s *Signers) Next(tip *ledger.Tip, transfers ...ledger.Transfer) *ledger.Block {
	genesis, turn := tip.Genesis, ledger.Turn{Work: ledger.WorkOf(1)}
	block := &ledger.Block{Transfers: transfers}
	block.Header = ledger.Header{
		Height: tip.Height + 1, Parent: tip.Hash, Turn: turn, Producer: genesis.Ranking[0].Key,
		TimeMillis: tip.TimeMillis + genesis.BlockIntervalMillis, Count: uint32(len(transfers)),
		TransferRoot: ledger.TransferRoot(transfers), StateRoot: tip.StateRoot,
		Epoch: tip.NextEpoch(), NextSigners: tip.Signers.Hash(), NextSettings: tip.Settings.Hash(),
	}
	if tip.NeedsMandate(turn) {
		block.Mandate = &ledger.Mandate{Turn: turn, Ranking: genesis.Ranking, Epoch: block.Epoch.Number, Signers: s.Set.Hash()}
		block.Mandate.Certificate = s.Certify(genesis.ChainID(), block.Mandate.Statement())
	}
	block.SetMark(tip, nil)
	return block
}

// SetMark has a head bring a new mark, which the given signers certified, or all if none is given.
func (s *Signers) SetMark(chainID ledger.Hash, head *ledger.Head, mark ledger.Mark, signers ...int) {
	head.Mark, head.MarkCertificate = mark, new(s.Certify(chainID, mark.Statement(), signers...))
	head.Extras = head.HashExtras()
}

// Approve returns a switch to an epoch that the given signers approved, or all if none is given. If next is
// nil, the signers stay.
func (s *Signers) Approve(chainID ledger.Hash, epoch uint64, next *ledger.SignerSet, settings *ledger.Settings, signers ...int) *ledger.Switch {
	change := &ledger.Switch{Epoch: epoch, Signers: next, Settings: settings}
	change.Approval = s.Certify(chainID, change.Statement(), signers...)
	return change
}

// SwitchTo turns a head into a switch block that hands over to next, if that is not nil, with the default Settings.
// Those keep the head's version of the rules, and announce the generation after.
func (s *Signers) SwitchTo(chainID ledger.Hash, head *ledger.Head, next *ledger.SignerSet) {
	settings := Announce(SettingsUnder(head.Epoch.RuleVersion), cmp.Or(next, s.Set).Generation+1)
	head.SetSwitch(s.Approve(chainID, head.Epoch.Number+1, next, settings))
}

// Attest returns a proof of the present that lacks only its header. The given signers have answered, or else the Voters, or else all.
func (s *Signers) Attest(chainID, nonce ledger.Hash, height uint64, signers ...int) *ledger.PresentProof {
	proof := &ledger.PresentProof{Root: ledger.LeafHash(nonce[:]), Count: 1}
	if signers == nil {
		signers = s.Voters
	}
	for i, key := range s.Keys {
		if signers == nil || slices.Contains(signers, i) {
			a := ledger.Attestation{Signer: uint32(i), Report: ledger.Report{Height: height, LastSigned: height}}
			a.Signature = ledger.Sign(key, a.Message(chainID, proof.Question()))
			proof.Attestations = append(proof.Attestations, a)
		}
	}
	return proof
}

// Sign certifies a head.
func (s *Signers) Sign(chainID ledger.Hash, head ledger.Head) ledger.Signed {
	return ledger.Signed{Head: head, Certificate: s.Certify(chainID, ledger.Signing(head.Height, head.Hash()))}
}
