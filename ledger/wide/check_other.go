//go:build !amd64 || !gc || purego

package wide

// Available reports whether this processor can run All and Each.
func Available() bool { return false }

// All vouches for nothing in this build.
func All([]Signature) bool { return false }

// Each vouches for nothing in this build.
func Each(signatures []Signature) []bool { return make([]bool, len(signatures)) }
