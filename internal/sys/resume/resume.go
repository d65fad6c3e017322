// Package resume notices that the machine may have been resumed from a snapshot of its memory.
//
// Such a process cannot see for itself that it has already run on from this point once. Two things outside its memory
// can show that: the hypervisor's generation counter, and the wall clock once it has been set right. A machine that has no
// counter goes unnoticed until its clock is set.
package resume

import (
	"encoding/binary"
	"io"
	"time"
)

// VMClock is the device through which Linux shows the hypervisor's generation counter.
const VMClock = "/dev/vmclock0"

// The layout of that device, from Linux's include/uapi/linux/vmclock-abi.h.
const (
	flagsOffset      = 24
	generationOffset = 104
	hasGeneration    = 1 << 8
)

// tolerance lets a leap second pass, since that steps every machine's clock at once.
const tolerance = 1500 * time.Millisecond

// A Detector is not safe for concurrent use.
type Detector struct {
	vmclock io.ReaderAt
	page    [generationOffset + 8]byte
	began   time.Time
	last    reading
}

// A reading is what stays the same while a machine runs undisturbed.
type reading struct {
	gained     time.Duration // by the wall clock, on the monotonic one
	generation uint64
}

// NewDetector begins to watch. vmclock is the open device, or nil.
func NewDetector(vmclock io.ReaderAt) *Detector {
	d := &Detector{vmclock: vmclock, began: time.Now()}
	d.last.generation = d.generation()
	return d
}

// Resumed reports whether the machine may have been resumed since the last call. now must come from time.Now.
func (d *Detector) Resumed(now time.Time) bool {
	return d.changed(reading{gained: now.Round(0).Sub(d.began) - now.Sub(d.began), generation: d.generation()})
}

func (d *Detector) changed(next reading) bool {
	last := d.last
	d.last = next
	return next.generation != last.generation || (next.gained-last.gained).Abs() > tolerance
}

// HasCounter reports whether the hypervisor keeps a generation counter that can be read.
func (d *Detector) HasCounter() bool {
	_, kept := d.readCounter()
	return kept
}

// generation is 0 if there is no counter.
func (d *Detector) generation() uint64 {
	generation, _ := d.readCounter()
	return generation
}

func (d *Detector) readCounter() (generation uint64, kept bool) {
	if d.vmclock == nil {
		return 0, false
	}
	if n, _ := d.vmclock.ReadAt(d.page[:], 0); n < len(d.page) || binary.LittleEndian.Uint64(d.page[flagsOffset:])&hasGeneration == 0 {
		return 0, false
	}
	return binary.LittleEndian.Uint64(d.page[generationOffset:]), true
}
