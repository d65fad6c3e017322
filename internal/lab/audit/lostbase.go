package audit

// A base chain's node may lack a block that honest nodes once read: the base role can lose its data, and a Bitcoin node need
// not have seen every stale block. Such a block cannot be told from an invented one. Only a lab's base chain keeps them all.

// excusesMissingBase reports whether to leave something unchecked because its base block cannot be had. That block's fork
// may then have anchored the chain up to a height.
func (a *auditor) excusesMissingBase(what string, mayHaveAnchored uint64) bool {
	if a.Lab != nil {
		return false
	}
	a.skip("%s whose base block the base chain's node does not have: that node has lost it or never saw it, or it was invented", what)
	a.lostAnchors = max(a.lostAnchors, mayHaveAnchored)
	return true
}

// requireAnchor is require for a claim that rests on an anchor of some height.
func (a *auditor) requireAnchor(check Check, height uint64, holds bool, format string, args ...any) {
	if !holds && height <= a.lostAnchors {
		a.skip("that a block was anchored or final when a client was told so: its anchor may be in a base block that cannot be had")
		return
	}
	a.require(check, holds, format, args...)
}
