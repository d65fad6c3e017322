package accounts

import (
	"slices"

	"github.com/tallyport/quillway/ledger"
)

// follow does what a switch does to accounts. It gives each rise of supply to the issuer, and unfreezes each freezer,
// since the old one could otherwise lock out its successor. A block is executed while its switch is being checked,
// so these settings may yet prove invalid. It needs the state's treeMu.
func (d *Draft) follow(next *ledger.Settings) {
	if d.rules.Version == ledger.FirstRuleVersion && next.RuleVersion > ledger.FirstRuleVersion {
		d.sweep()
	}
	if interval := next.BlockInterval(d.genesis); interval != d.rules.Interval {
		d.repace(d.rules.Interval, interval)
	}
	d.rules = RulesOf(d.genesis, next) // so that a new issuer is not born frozen
	for _, rise := range d.settings.Rises(next) {
		d.credit(rise.Issuer, rise.Amount)
	}
	for _, currency := range d.rules.Currencies {
		if freezer := d.before(currency.Freezer); d.latest(&freezer).Frozen && currency.Freezer != (ledger.Key{}) {
			d.touch(&freezer).SetFlags(ledger.Unfreeze)
		}
	}
}

// sweep empties every address that is about to be read as a pocket, or as holding something other than currency 0. The
// first rule version let anyone pay currency 0 to such an address. Nobody could spend that, so it joins the fees in the
// network's account. A network does this once.
func (d *Draft) sweep() {
	var sum uint64
	for _, key := range d.keysWhere(ledger.Key.IsSwept) {
		before := d.before(key)
		c := d.touch(&before)
		sum, c.Balance = sum+c.Balance, 0
	}
	d.credit(ledger.NetworkAccount, sum)
}

// keysWhere reads every account's address, and returns the marked ones that are wanted. It needs the state's treeMu.
func (d *Draft) keysWhere(wanted func(ledger.Key) bool) []ledger.Key {
	s := d.state
	found := make([][]ledger.Key, pagesFor(s.count))
	spread(len(found), func(number int) {
		for slot := range accountsIn(number, s.count) {
			if key := recordIn(s.pages.all[number].records[:], slot).key(); key.HasPolicy() && wanted(*key) {
				found[number] = append(found[number], *key)
			}
		}
	})
	keys := slices.Concat(found...)
	for i := range d.changes {
		if c := &d.changes[i]; c.position == unplaced && wanted(c.key) {
			keys = append(keys, c.key)
		}
	}
	return keys
}
