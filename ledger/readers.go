package ledger

import "fmt"

// A node must know every rule, but a wallet needs only those of what it signs and of the proofs that it reads. So a rule version's
// number says which readers can follow it (see ReaderVersions): a version that changes nothing for wallets takes the next number,
// and one that does takes the next multiple of versionsPerReader. Every header has its rule version, so a receipt needs no more.
//
// To keep the reader version, a rule version must leave these as they are: the layouts and hashes of heads, proofs and accounts, the
// validity of the transfers that wallets sign, the meaning of each setting, and the order of the settings' tags. New tags come last.
const (
	versionsPerReader = 50
	// FirstUnreadableVersion is the lowest rule version under which this program can check no proof.
	FirstUnreadableVersion = (NewestRuleVersion/versionsPerReader + 1) * versionsPerReader
)

// CheckRules returns ErrUnknownRules for a rule version whose proofs this program cannot read.
func CheckRules(version uint32) error {
	if version >= FirstUnreadableVersion {
		return fmt.Errorf("rule version %d is above %d: %w", version, FirstUnreadableVersion-1, ErrUnknownRules)
	}
	return nil
}

// StopsWallets reports whether wallets that were built for one rule version would stop under a later one.
func StopsWallets(builtFor, next uint32) bool {
	return next > builtFor && (!ReaderVersions.In(builtFor) || next/versionsPerReader > builtFor/versionsPerReader)
}
