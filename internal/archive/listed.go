package archive

// IsListed reports whether the bucket has answered since the start, so that Newest speaks for it.
func (b *Backup) IsListed() bool { return b.tail.Load() != nil }

// TailHasStopped reports whether the tail is too long to take more objects, so that its newest block may be hours old.
func (b *Backup) TailHasStopped() bool {
	t := b.tail.Load()
	return t != nil && len(t.objects) >= maxTailObjects
}
