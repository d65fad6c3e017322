//go:build !amd64 || !gc || purego

package wide

// The build tag purego leaves out the assembly, which spares a reviewer that code; no other gain was measured. It is
// off because a signer without the assembly takes about 17 µs a transfer, and not 9. Turn it on where none is
// allowed. See journal/checking-signatures.md.

// Available reports whether this processor can run All and Each.
func Available() bool { return false }

// All vouches for nothing in this build.
func All([]Signature) bool { return false }

// Each vouches for nothing in this build.
func Each(signatures []Signature) []bool { return make([]bool, len(signatures)) }

func digest(signatures []Signature, texts [][]byte) { digestEach(signatures, texts) }

func hasSumLanes() bool { return false }

func sumWholeBlocks(*[sumLanes][32]byte, []byte) { panic("this processor has no lanes for SHA-256") }

func sumPadded(*[sumLanes][32]byte, *[sumLanes][laneBytes]byte, *[sumLanes]uint32) {
	panic("this processor has no lanes for SHA-256")
}
