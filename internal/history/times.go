package history

import "cmp"

// FirstSince returns the first height up to through whose block was sealed at or after a time, or else through+1.
// Times rise with height.
func (r *Reader) FirstSince(millis, through uint64) (uint64, error) {
	end := through + 1
	low, high := uint64(1), end
	if r.archive != nil { // then the search stays within one segment, or on the disk
		from, to := r.archive.Bracket(millis)
		high = min(high, cmp.Or(to, high))
		low = min(max(low, from), high)
	} else { // or it would ask for heads that are gone, however recent the time
		low = min(r.chain.FirstHead()+1, high)
	}
	return searchAround(low, high, end, func(height uint64) (bool, error) {
		signed, err := r.Signed(height)
		return err == nil && signed.TimeMillis >= millis, err
	})
}

// searchAround returns the first height below end that is late enough, or else end. It should be from low to high, but
// that is only the word of a manifest's signer, so an answer at either edge is checked against the block beyond it.
func searchAround(low, high, end uint64, isLate func(height uint64) (bool, error)) (uint64, error) {
	height, err := search(low, high, isLate)
	var late bool
	if err == nil && height == high && high < end {
		if late, err = isLate(high); err == nil && !late {
			return search(high+1, end, isLate)
		}
	}
	if err == nil && height == low && low > 1 {
		if late, err = isLate(low - 1); late {
			return search(1, low-1, isLate)
		}
	}
	return height, err
}

func search(low, high uint64, isLate func(height uint64) (bool, error)) (uint64, error) {
	for low < high {
		middle := low + (high-low)/2
		late, err := isLate(middle)
		if err != nil {
			return 0, err
		}
		if late {
			high = middle
		} else {
			low = middle + 1
		}
	}
	return low, nil
}
