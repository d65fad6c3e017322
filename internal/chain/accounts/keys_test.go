package accounts

import (
	"crypto/ed25519"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/ledger"
)

var anasFirst, coldKey, phoneKey, newPhoneKey = ledger.DevKey(0), ledger.DevKey(101), ledger.DevKey(102), ledger.DevKey(103)

func sole(key ed25519.PrivateKey) ledger.Policy { return ledger.SoleKey(ledger.KeyOf(key)) }

// approved is a rekey with the fee that its records need.
func (b *bank) approved(master ed25519.PrivateKey, change ledger.KeyChange) ledger.Payment {
	order, err := change.Order(ledger.Hash{}, sole(master))
	require.NoError(b, err)
	require.NoError(b, order.Sign(master))
	approval, err := order.Finish()
	require.NoError(b, err)
	return ledger.Payment{Kind: ledger.Rekey, To: change.Account, Approval: approval, Fee: change.Records() * b.rules.Currencies.Of(change.Account.Currency()).Reserve}
}

func anasChange(generation uint32, spender ed25519.PrivateKey, master ledger.Policy) ledger.KeyChange {
	return ledger.KeyChange{Account: ana.Address(), Generation: generation, Spender: sole(spender), Master: master}
}

func (b *bank) sends(from ledger.DevOwner, p ledger.Payment) error {
	return b.Apply(b.transfer(from.Policy, from.Address(), p))
}

func (b *bank) anaSends(key ed25519.PrivateKey, generation uint32, p ledger.Payment) error {
	p.Generation = generation
	return b.Apply(b.transfer(sole(key), ana.Address(), p))
}

var toBen = ledger.Payment{To: ben.Address(), Amount: 1}

func TestAChangeOfKeysEndsTheOldOnesFromTheNextBlockAndForGood(t *testing.T) {
	b := newBank(t)
	require.NoError(t, b.sends(ben, b.approved(anasFirst, anasChange(1, phoneKey, sole(coldKey)))))
	require.NoError(t, b.anaSends(anasFirst, 0, toBen))
	require.ErrorIs(t, b.anaSends(phoneKey, 1, toBen), ledger.ErrKeysAhead)
	b.seal(producer, nil)

	require.ErrorIs(t, b.anaSends(anasFirst, 0, toBen), ledger.ErrKeysChanged)
	require.ErrorIs(t, b.anaSends(anasFirst, 1, toBen), ledger.ErrWrongKeys)
	require.ErrorIs(t, b.anaSends(coldKey, 1, toBen), ledger.ErrWrongKeys, "the master does not spend")
	require.ErrorIs(t, b.sends(ben, b.approved(anasFirst, anasChange(2, anasFirst, ledger.Policy{}))), ledger.ErrWrongKeys)
	require.ErrorIs(t, b.sends(ben, b.approved(phoneKey, anasChange(2, newPhoneKey, ledger.Policy{}))), ledger.ErrWrongKeys)
	require.NoError(t, b.sends(ben, b.approved(coldKey, anasChange(2, newPhoneKey, ledger.Policy{}))))
	require.NoError(t, b.anaSends(phoneKey, 1, toBen))
	b.seal(producer, nil)
	require.ErrorIs(t, b.anaSends(phoneKey, 2, toBen), ledger.ErrWrongKeys)
	require.NoError(t, b.sends(ben, b.approved(coldKey, anasChange(3, phoneKey, ledger.Policy{}))))
	b.seal(producer, nil)

	b.state = reloaded(t, b.state)
	b.Draft = b.state.Draft(genesis, b.Settings())
	require.ErrorIs(t, b.anaSends(phoneKey, 1, toBen), ledger.ErrKeysChanged, "though the same key is named again")
	require.NoError(t, b.anaSends(phoneKey, 3, toBen))
	require.Equal(t, uint64(3), b.Account(ana.Address()).Nonce)
}

func TestAnApprovalIsUsedOnceAndOneBlockChangesAnAccountOnce(t *testing.T) {
	b := newBank(t)
	first, second := b.approved(anasFirst, anasChange(1, phoneKey, ledger.Policy{})), b.approved(anasFirst, anasChange(2, newPhoneKey, ledger.Policy{}))
	require.NoError(t, b.sends(ben, first))
	require.ErrorIs(t, b.sends(ben, b.approved(anasFirst, anasChange(1, newPhoneKey, ledger.Policy{}))), ledger.ErrKeysChanged)
	require.ErrorIs(t, b.sends(ben, second), ledger.ErrKeysAhead)
	b.seal(producer, nil)
	require.NoError(t, b.sends(ben, second), "the address's key is still the master")
	b.seal(producer, nil)
	require.ErrorIs(t, b.sends(ben, first), ledger.ErrKeysChanged)
}

func TestADraftSeesAChangeInABlockThatIsNotCommittedYet(t *testing.T) {
	b := newBank(t)
	require.NoError(t, b.sends(ben, b.approved(anasFirst, anasChange(1, phoneKey, ledger.Policy{}))))
	_, err := b.Finish(producer)
	require.NoError(t, err)
	b.Draft = b.Next(b.Settings())
	require.ErrorIs(t, b.anaSends(anasFirst, 0, toBen), ledger.ErrKeysChanged)
	require.NoError(t, b.anaSends(phoneKey, 1, toBen))
}

func TestAMasterSignsOnlyItsOwnAccountsChange(t *testing.T) {
	b := newBank(t)
	require.NoError(t, b.anaSends(anasFirst, 0, b.approved(anasFirst, anasChange(1, phoneKey, sole(coldKey)))))
	require.NoError(t, b.sends(ben, b.approved(ledger.DevKey(1), ledger.KeyChange{Account: ben.Address(), Generation: 1, Spender: ben.Policy, Master: sole(coldKey)})))
	b.seal(producer, nil)
	bens := b.approved(coldKey, ledger.KeyChange{Account: ben.Address(), Generation: 2, Spender: ben.Policy})
	require.ErrorIs(t, b.anaSends(coldKey, 1, bens), ledger.ErrWrongKeys)
	require.ErrorIs(t, b.anaSends(newPhoneKey, 1, b.approved(coldKey, anasChange(2, newPhoneKey, ledger.Policy{}))), ledger.ErrWrongKeys)
	require.NoError(t, b.anaSends(coldKey, 1, b.approved(coldKey, anasChange(2, newPhoneKey, ledger.Policy{}))))
}

func TestAChangePaysTheNetworkForItsRecordsAndLiftsNoFreeze(t *testing.T) {
	b := newBank(t)
	require.NoError(t, b.send(freezer, ledger.Freeze, freezer, ana, 0))
	b.seal(producer, nil)
	change, records := b.approved(anasFirst, anasChange(1, phoneKey, sole(coldKey))), b.state.Len()
	change.Fee--
	require.ErrorIs(t, b.sends(ben, change), ErrFeeTooLow)
	change.Fee++
	require.NoError(t, b.sends(ben, change))
	b.seal(producer, nil)
	require.Equal(t, records+3, b.state.Len())
	require.ErrorIs(t, b.anaSends(phoneKey, 1, toBen), ErrFrozen)
	require.NoError(t, b.send(seizer, ledger.Seize, ana, ben, 1), "the seizer needs no generation")

	dollars := ledger.KeyOf(ledger.DevKey(0))
	inDollars := b.approved(anasFirst, ledger.KeyChange{Account: dollars, Generation: 1, Spender: sole(phoneKey)})
	inDollars.Fee += 1000
	require.NoError(t, b.Apply(b.transfer(ledger.Policy{}, dollars, inDollars)))
	b.seal(producer, nil)
	require.True(t, b.Account(producer).Empty(), "a producer that got the fee could add records for nothing")
}

func TestNoPolicySeizesAfterItsAccountHasReplacedIt(t *testing.T) {
	b := newBank(t)
	require.NoError(t, b.send(freezer, ledger.Freeze, freezer, ben, 0))
	b.change(func(c *ledger.Currency) { c.Seizer = ana.Address() })
	change := b.approved(anasFirst, anasChange(1, phoneKey, ledger.Policy{}))
	require.ErrorIs(t, b.sends(freezer, change), ErrSeizersKeys)
	require.NoError(t, b.send(ana, ledger.Seize, ben, freezer, 1))
	b.change(func(c *ledger.Currency) { c.Seizer = seizer.Address() })
	require.NoError(t, b.sends(freezer, change))
	b.change(func(c *ledger.Currency) { c.Seizer = ana.Address() })
	require.ErrorIs(t, b.send(ana, ledger.Seize, ben, freezer, 1), ErrSeizersKeys)
}

// withOpener makes Ben the opener of both currencies, which then need no reserve.
func withOpener(t *testing.T, isClosed bool) *bank {
	b := newBank(t)
	list := b.Settings().Currencies()
	list[0].Reserve, list[ledger.DevMXN].Reserve, list[ledger.DevMXN].Closed = 0, 0, isClosed
	next := settingsOf(list)
	next.SetOpeners(0, []ledger.Key{ledger.KeyOf(ledger.DevKey(1))})
	next.SetOpeners(ledger.DevMXN, []ledger.Key{ben.Address()})
	b.seal(producer, &ledger.Switch{Settings: next})
	return b
}

func TestOnlyAnOpenerAddsARecord(t *testing.T) {
	b := withOpener(t, false)
	require.NoError(t, b.sends(ana, toBen))
	dollars := ledger.KeyOf(ledger.DevKey(0))
	require.NoError(t, b.Apply(b.transfer(ledger.Policy{}, dollars, ledger.Payment{To: dollars, Amount: 1})))
	require.NoError(t, b.send(freezer, ledger.Freeze, freezer, ben, 0))
	b.seal(producer, nil)
	records, pocket := b.state.Len(), &ledger.Pocket{Home: ana.Address(), Payee: unused.Address(), Takers: ben.Policy}
	hold := ledger.Payment{Kind: ledger.Hold, To: pocket.Address(), Pocket: pocket, Amount: 100, HoldSeconds: 60, ValidUntil: 99, Fee: 20}

	require.ErrorIs(t, b.send(ana, ledger.Pay, ana, unused, 5000), ErrNotOpened)
	require.ErrorIs(t, b.send(freezer, ledger.Admit, freezer, unused, 1), ErrNotOpened)
	require.ErrorIs(t, b.send(seizer, ledger.Seize, ben, unused, 1), ErrNotOpened, "from an opener's account")
	require.ErrorIs(t, b.sends(ana, hold), ErrNotOpened)
	require.ErrorIs(t, b.sends(ana, b.approved(anasFirst, anasChange(1, phoneKey, ledger.Policy{}))), ErrRekeyByOpener)
	require.NoError(t, b.Apply(b.transfer(ledger.Policy{}, dollars, ledger.Payment{To: dollars, Amount: 1, Fee: 500})))
	require.NoError(t, b.send(freezer, ledger.Unfreeze, freezer, ben, 0))
	b.seal(producer, nil)
	require.Equal(t, records, b.state.Len(), "not even the producer's, for its tip")

	require.NoError(t, b.sends(ben, ledger.Payment{Kind: ledger.Admit, To: pocket.Address()}))
	require.NoError(t, b.sends(ana, hold))
	take := ledger.Payment{Kind: ledger.Take, To: unused.Address(), Pocket: pocket, Amount: 1, ValidUntil: 99}
	require.ErrorIs(t, b.Apply(b.transfer(ben.Policy, pocket.Address(), take)), ErrNotOpened)
	require.NoError(t, b.send(ben, ledger.Admit, ben, unused, 0))
	b.seal(producer, nil)
	require.Equal(t, Account{Opened: true}, b.Account(unused.Address()))
	require.NoError(t, b.Apply(b.transfer(ben.Policy, pocket.Address(), take)))
	require.Equal(t, Account{Balance: 1}, b.Account(unused.Address()))
	require.True(t, b.isHome(pocket.Address(), ana.Address()))
}

func TestAnOpenerAdmitsAndNeitherFreezesNorReleases(t *testing.T) {
	b := withOpener(t, true)
	require.ErrorIs(t, b.send(ben, ledger.Freeze, ben, ana, 0), ErrNotAllowed)
	require.ErrorIs(t, b.send(ben, ledger.Unfreeze, ben, ana, 0), ErrNotAllowed)
	require.ErrorIs(t, b.send(ana, ledger.Admit, ana, ben, 0), ErrNotAllowed)
	require.NoError(t, b.send(freezer, ledger.Freeze, freezer, ana, 0))
	require.NoError(t, b.send(ben, ledger.Admit, ben, unused, 0))
	b.seal(producer, nil)
	require.NoError(t, b.send(ben, ledger.Admit, ben, ana, 0))
	require.NoError(t, b.send(ben, ledger.Pay, ben, unused, 21))
	require.NoError(t, b.send(unused, ledger.Pay, unused, ben, 1))
	b.seal(producer, nil)
	require.True(t, b.Account(ana.Address()).Frozen)
	require.Equal(t, Account{Nonce: 1}, b.Account(unused.Address()), "she has sent all that she had")
}
