package register

import "encoding/binary"

// An origin is what a file system knows about a file that copying does not
// carry along, though a rename or a move within the file system does. The
// device is no part of it, because its number may change at a reboot. Zero
// means that the platform does not tell.
type origin struct{ inode, bornNanos uint64 }

const originBytes = 16

func (o origin) differs(other origin) bool {
	differ := func(a, b uint64) bool { return a != 0 && b != 0 && a != b }
	return differ(o.inode, other.inode) || differ(o.bornNanos, other.bornNanos)
}

func (o origin) prefix(value []byte) []byte {
	content := make([]byte, originBytes, originBytes+len(value))
	binary.BigEndian.PutUint64(content, o.inode)
	binary.BigEndian.PutUint64(content[8:], o.bornNanos)
	return append(content, value...)
}

func cutOrigin(content []byte) (origin, []byte) {
	return origin{binary.BigEndian.Uint64(content), binary.BigEndian.Uint64(content[8:])}, content[originBytes:]
}
