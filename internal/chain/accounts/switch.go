package accounts

import (
	"iter"
	"slices"

	"github.com/tallyport/quillway/ledger"
)

// follow does what a switch does to accounts. It gives each rise of supply to the issuer, and unfreezes each freezer,
// since the old one could otherwise lock out its successor. A block is executed while its switch is being checked,
// so these settings may yet prove invalid. It needs the state's treeMu.
func (d *Draft) follow(next *ledger.Settings) {
	if !ledger.Money.In(d.rules.Version) && next.Has(ledger.Money) {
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
	for c := range d.touchMarked(func(c *change) bool { return c.key.IsSwept() }) {
		sum, c.Balance = sum+c.Balance, 0
	}
	d.credit(ledger.NetworkAccount, sum)
}

// touchMarked yields each marked account that is wanted, for the caller to change. It reads every account's address, on
// every core, and looks none up. It needs the state's treeMu.
func (d *Draft) touchMarked(wanted func(*change) bool) iter.Seq[*change] {
	s := d.state
	found := make([][]change, pagesFor(s.count)) // those that the draft has not touched
	spread(len(found), func(number int) {
		var c change
		for slot := range accountsIn(number, s.count) {
			if r := recordIn(s.pages.all[number].records[:], slot); r.key().HasPolicy() {
				c = change{key: *r.key(), Account: r.account(), position: uint32(number)*pageAccounts + slot}
				if !wanted(&c) {
					continue
				}
				if c.hash = touchedHash(&c.key); d.latest(&c) == &c {
					found[number] = append(found[number], c)
				}
			}
		}
	})
	d.changes = slices.Concat(append([][]change{d.changes}, found...)...)
	d.byKey = newTouched(len(d.changes))
	for i := range d.changes {
		d.byKey = d.byKey.add(d.changes[i].hash, int32(i))
	}
	return func(yield func(*change) bool) {
		for i := range d.changes {
			if c := &d.changes[i]; wanted(c) && !yield(c) {
				return
			}
		}
	}
}
