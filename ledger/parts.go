package ledger

import "crypto/sha256"

// A payout that is too long for one bulk transfer is signed as several, its parts, and may wait days for its signatures. By then an
// ordinary claim has lapsed. So the first part, the lead, has an exact nonce, and leaves a second stub in the window, beside its own.
// Any other part follows it: it has the same nonce and salt, and is valid only while the window has that stub.

const (
	leadDomain = "quillway/lead/v1"

	// partBit is the top bit of a bulk transfer's count of rows.
	partBit = 0x80
)

// IsPart reports whether this is a bulk transfer that leads a payout, or follows one's lead.
func (t Transfer) IsPart() bool { return t.IsBulk() && t[t.extensionAt()+bulkCountAt]&partBit != 0 }

// Leads reports whether this is the first part of a payout, which needs its exact nonce.
func (t Transfer) Leads() bool { return t.IsPart() && t.Since() == 0 }

// Follows reports whether this is a later part of a payout, which needs its LeadStub in the window.
func (t Transfer) Follows() bool { return t.IsBulk() && t.follows() }

// follows is apart so that Follows, which every payment meets, is inlined.
func (t Transfer) follows() bool { return t.IsPart() && t.Since() > 0 }

// LeadStub is what a payout's lead leaves in the window. It is the same for all its parts, and no ref gives it. It covers the nonce,
// so it shows that the window has all that the account has sent from that nonce on.
func (t Transfer) LeadStub() Stub {
	preimage := append(make([]byte, 0, 2*sha256.BlockSize), leadDomain...)
	preimage = append(append(preimage, t[fromAt:toAt]...), t[nonceAt:validUntilAt]...)
	sum := sha256.Sum256(append(preimage, t.salt()...))
	return Stub(sum[:])
}

func (t Transfer) salt() []byte { return t[t.extensionAt():][networkBytes:bulkCountAt] }
