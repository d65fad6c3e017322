package pool

import "container/heap"

// A timetable files entries under numbers, such as last heights or costs, and gives out the lowest first. Entries
// with one number come out in the order in which they were filed. Thousands share a number in a busy network, so
// only the distinct numbers are kept in order, and filing or removing an entry touches no other.
type timetable struct {
	placeOf func(*entry) *int32 // where an entry keeps its place in its row
	rows    map[uint64]*row
	lowest  rowHeap
	count   int
}

// A row is the entries with one number. It is never empty.
type row struct {
	number  uint64
	entries []*entry // nil where one has been removed
	first   int      // all before it are nil
	count   int
	at      int // in the heap
}

func newTimetable(placeOf func(*entry) *int32) timetable { return timetable{placeOf: placeOf} }

func (tt *timetable) add(number uint64, e *entry) {
	r := tt.rows[number]
	if r == nil {
		if r = (&row{number: number}); tt.rows == nil {
			tt.rows = map[uint64]*row{}
		}
		tt.rows[number] = r
		heap.Push(&tt.lowest, r)
	}
	*tt.placeOf(e), r.entries = int32(len(r.entries)), append(r.entries, e)
	r.count++
	tt.count++
}

// remove needs the number under which the entry was filed.
func (tt *timetable) remove(number uint64, e *entry) {
	r := tt.rows[number]
	r.entries[*tt.placeOf(e)] = nil
	tt.count--
	if r.count--; r.count == 0 {
		delete(tt.rows, number)
		heap.Remove(&tt.lowest, r.at)
	} else if 16*r.count < len(r.entries) {
		tt.compact(r) // or one entry could hold the memory of all that have passed through its row
	}
}

func (tt *timetable) compact(r *row) {
	kept := make([]*entry, 0, r.count)
	for _, e := range r.entries[r.first:] {
		if e != nil {
			*tt.placeOf(e), kept = int32(len(kept)), append(kept, e)
		}
	}
	r.entries, r.first = kept, 0
}

// upTo returns the first entry if its number is at most limit, and otherwise nil. The entry stays filed.
func (tt *timetable) upTo(limit uint64) *entry {
	if tt.count == 0 || tt.lowest[0].number > limit {
		return nil
	}
	r := tt.lowest[0]
	for r.entries[r.first] == nil {
		r.first++
	}
	return r.entries[r.first]
}

// rowHeap is a container/heap, lowest number first.
type rowHeap []*row

func (h rowHeap) Len() int           { return len(h) }
func (h rowHeap) Less(i, j int) bool { return h[i].number < h[j].number }

func (h rowHeap) Swap(i, j int) {
	h[i], h[j] = h[j], h[i]
	h[i].at, h[j].at = i, j
}

func (h *rowHeap) Push(x any) {
	r := x.(*row)
	r.at, *h = len(*h), append(*h, r)
}

func (h *rowHeap) Pop() any {
	last := len(*h) - 1
	r := (*h)[last]
	(*h)[last], *h = nil, (*h)[:last]
	return r
}
