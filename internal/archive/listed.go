package archive

// IsListed reports whether the bucket has answered since the start, so that Newest speaks for it.
func (b *Backup) IsListed() bool { return b.tail.Load() != nil }
