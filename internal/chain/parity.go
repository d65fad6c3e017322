package chain

import (
	"crypto/subtle"
	"encoding/binary"
	"errors"
	"io"
	"slices"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tallyport/quillway/internal/chain/accounts"
)

// A parity lets a start rebuild the keys of any one piece. Both snapshots share their keys, so without it one bad
// sector would cost a node both.
//
//	parity = pieces:u32 | for each piece, bytes of keys:u32 | their XXH64:u64 | the XOR of all pieces' keys
type parity struct {
	sums []keySum
	xor  []byte
}

type keySum struct {
	Bytes uint32
	Hash  uint64
}

const keySumBytes = 4 + 8

var errBeyondParity = errors.New("the parity cannot mend the keys")

func sumOf(keys []byte) keySum { return keySum{uint32(len(keys)), xxhash.Sum64(keys)} }

// add takes the keys of the next piece, which is no longer than the first.
func (p *parity) add(keys []byte) {
	if p.sums = append(p.sums, sumOf(keys)); p.xor == nil {
		p.xor = make([]byte, len(keys))
	}
	subtle.XORBytes(p.xor, p.xor, keys)
}

func (p *parity) encode() []byte {
	sums, _ := binary.Append(nil, binary.BigEndian, p.sums) // fails only for a type of no fixed size
	return slices.Concat(binary.BigEndian.AppendUint32(nil, uint32(len(p.sums))), sums, p.xor)
}

func (s *snapshots) readParity(height uint64) (*parity, error) {
	file, err := s.fs.Open(s.path(height, paritySuffix))
	if err != nil {
		return nil, err
	}
	defer file.Close()
	data, err := io.ReadAll(file)
	if err != nil || len(data) < 4 || int(binary.BigEndian.Uint32(data)) > len(data)/keySumBytes {
		return nil, errors.Join(errBeyondParity, err)
	}
	sums := make([]keySum, binary.BigEndian.Uint32(data))
	n, err := binary.Decode(data[4:], binary.BigEndian, sums)
	return &parity{sums, data[4+n:]}, err
}

// mendKeys returns nil if the keys of exactly one piece of a snapshot were damaged, and it has put them right. It
// writes only bytes that match their checksum, so neither a damaged parity nor a power cut can make things worse.
func (s *snapshots) mendKeys(height uint64) error {
	p, err := s.readParity(height)
	if err != nil {
		return err
	}
	file, err := s.fs.OpenReadWrite(s.path(height, keysSuffix), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	defer file.Close()
	damaged, buffer := -1, make([]byte, len(p.xor))
	for index, sum := range p.sums {
		n, _ := file.ReadAt(buffer[:min(int(sum.Bytes), len(buffer))], keysAt(uint32(index))) // a bad sector may give an error
		switch {
		case sumOf(buffer[:n]) == sum:
			subtle.XORBytes(p.xor, p.xor, buffer[:n])
		case damaged >= 0:
			return errBeyondParity
		default:
			damaged = index
		}
	}
	if damaged < 0 {
		return errBeyondParity
	}
	keys := p.xor[:min(int(p.sums[damaged].Bytes), len(p.xor), accounts.PieceKeyBytes)]
	if sumOf(keys) != p.sums[damaged] {
		return errBeyondParity
	}
	if _, err := file.WriteAt(keys, keysAt(uint32(damaged))); err != nil {
		return err
	}
	return file.Sync()
}
