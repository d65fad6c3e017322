package register

import (
	"encoding/binary"
	"hash/crc32"
)

// The file has two sides, which saves use in turn. A side has two slots, twins
// that get the same content. A slot is a run of sectors, each with a checksum
// and the serial number of the save that wrote it.
//
// A disk that loses power keeps any subset of the sectors in flight, so a torn
// save shows as a sound sector with an older serial: proof that the save never
// finished, which damage cannot forge. The twin covers the one sector that may
// be cut in the middle.
const (
	sectorBytes  = 512
	headerBytes  = 16 // checksum:u32 | serial:u64 | content length:u32
	payloadBytes = sectorBytes - headerBytes
	pageBytes    = 4096 // no two slots share a page, or a disk's physical block
	formatName   = "quillway/register/v1"
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

type layout struct{ capacityBytes int }

func sectorsFor(contentBytes int) int { return (contentBytes + payloadBytes - 1) / payloadBytes }

func (l layout) slotBytes() int {
	needed := sectorsFor(originBytes+l.capacityBytes) * sectorBytes
	return (needed + pageBytes - 1) / pageBytes * pageBytes
}

func (l layout) slotOffset(side, twin int) int { return (2*side + twin) * l.slotBytes() }

func (l layout) fileBytes() int { return 4 * l.slotBytes() }

// image is a new file, with content on both sides.
func (l layout) image(content []byte) []byte {
	image := make([]byte, l.fileBytes())
	for side := range 2 {
		for twin := range 2 {
			offset := l.slotOffset(side, twin)
			fillSlot(image[offset:][:l.slotBytes()], offset, uint64(side), content)
		}
	}
	return image
}

func fillSlot(slot []byte, offset int, serial uint64, content []byte) {
	rest := content
	for at := 0; at < len(slot); at += sectorBytes {
		raw := slot[at:][:sectorBytes]
		binary.BigEndian.PutUint64(raw[4:], serial)
		binary.BigEndian.PutUint32(raw[12:], uint32(len(content)))
		rest = rest[copy(raw[headerBytes:], rest):]
		binary.BigEndian.PutUint32(raw, checksum(raw, offset+at))
	}
}

// checksum covers the offset too, so a sector in the wrong place is unsound.
func checksum(raw []byte, offset int) uint32 {
	place := binary.BigEndian.AppendUint32([]byte(formatName), uint32(offset))
	return crc32.Update(crc32.Checksum(place, castagnoli), castagnoli, raw[4:])
}

type sector struct {
	serial       uint64
	contentBytes int
	payload      []byte // nil if the sector is unsound
}

func (l layout) sectorAt(image []byte, offset int) sector {
	raw := image[offset:][:sectorBytes]
	length := int64(binary.BigEndian.Uint32(raw[12:]))
	if binary.BigEndian.Uint32(raw) != checksum(raw, offset) || length < originBytes || length > int64(originBytes+l.capacityBytes) {
		return sector{}
	}
	return sector{binary.BigEndian.Uint64(raw[4:]), int(length), raw[headerBytes:]}
}

func newer(a, b sector) sector {
	if a.payload == nil || b.serial > a.serial {
		return b
	}
	return a
}

// A save is the last one begun on a side.
type save struct {
	side    int
	serial  uint64
	content []byte // nil if the save was torn
}

// read finds the newest whole content. The serial is the highest in the file,
// a torn save's included: using it again could join halves of two saves.
func (l layout) read(image []byte) (found save, ok bool) {
	last, lastOK := l.readSide(image, 0)
	other, otherOK := l.readSide(image, 1)
	if !lastOK || !otherOK {
		return save{}, false // either side may have been the newer one
	}
	if other.serial > last.serial {
		last, other = other, last
	}
	if last.content != nil {
		return last, true
	}
	other.serial = last.serial
	return other, other.content != nil
}

func (l layout) readSide(image []byte, side int) (found save, ok bool) {
	var sectors []sector
	var newest sector
	for at := 0; at < l.slotBytes(); at += sectorBytes {
		s := newer(l.sectorAt(image, l.slotOffset(side, 0)+at), l.sectorAt(image, l.slotOffset(side, 1)+at))
		sectors, newest = append(sectors, s), newer(newest, s)
	}
	if newest.payload == nil {
		return save{}, false
	}
	var content []byte
	for _, s := range sectors[:sectorsFor(newest.contentBytes)] {
		if s.payload == nil {
			return save{}, false
		}
		if s.serial == newest.serial {
			content = append(content, s.payload...)
		}
	}
	if len(content) < newest.contentBytes {
		return save{side, newest.serial, nil}, true
	}
	return save{side, newest.serial, content[:newest.contentBytes]}, true
}
