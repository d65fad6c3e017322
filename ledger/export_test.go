package ledger

// Believe lets a test put the learning of a switch between a proof's last two steps, as another goroutine might.
func (v *Verifier) Believe(top *Header) error {
	_, err := v.believe(top, nil, finality{})
	return err
}
