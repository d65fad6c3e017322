package postgres

import (
	"sync"
	"time"

	"github.com/tallyport/quillway/client"
)

// signFor is how long the wallet may sign without a pause. It sends nothing meanwhile, so several of these must fit in stallAfter.
const signFor = 4 * time.Second

// A window gives the wallet only as many new orders as its key signs in signFor. A wallet saves nothing until it has signed all of
// a call, so with a slow key a larger call could outlast every term. But each call may cost a head's fee, so it gives no fewer.
// The first order goes alone, which takes no head, and shows how fast the key is.
type window struct {
	mu         sync.Mutex
	unsigned   map[string]bool // by ref
	size       int
	isKeyTimed bool
}

func newWindow() *window { return &window{unsigned: map[string]bool{}, size: 1} }

// admit returns how many of the first payments there is room for. It cuts them only if they are more than the whole window.
func (w *window) admit(payments []client.Payment) int {
	w.mu.Lock()
	defer w.mu.Unlock()
	count := min(len(payments), w.size)
	if len(w.unsigned)+count > w.size {
		return 0
	}
	for _, p := range payments[:count] {
		w.unsigned[p.Ref] = true
	}
	return count
}

// noteSaved is told of each save, and of how long its records took to sign.
func (w *window) noteSaved(records []client.Record, took time.Duration) {
	w.mu.Lock()
	defer w.mu.Unlock()
	before := len(w.unsigned)
	for _, r := range records {
		delete(w.unsigned, r.Ref)
	}
	if len(w.unsigned) < before {
		each := max(took/time.Duration(len(records)), time.Microsecond)
		w.size, w.isKeyTimed = max(1, int(signFor/each)), true
	}
}

// noteDecided lets refusals widen the window until the key has been timed, or a backlog with no funds would go one at a time.
func (w *window) noteDecided(ref string) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.unsigned[ref] && !w.isKeyTimed {
		w.size++
	}
	delete(w.unsigned, ref)
}
