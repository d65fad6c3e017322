// Package seeded_test has firms pay at random from several machines, through mishaps, and compares all that they were told with the blocks.
//
// A seed fixes what each firm does, but not who wins a race. So the oracle holds under any timing: a command may always refuse, or
// leave a payment undecided. A failed run keeps a folder for each firm, whose file "log" has every command and its answer.
//
// QUILLWAY_WALLET_SEEDS=100-199 plays other seeds. QUILLWAY_TEST_PROGRAM names another build of the program.
package seeded_test

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/internal/lab/devnet/devnettest"
)

func TestMain(m *testing.M) { devnettest.Main(m) }

const (
	firmCount   = 6
	stepsBefore = 30 // the refounding, for each firm
	stepsAfter  = 12
	// longestPlay only ends a run that is stuck.
	longestPlay = 30 * time.Minute
)

// A world is one seed's run. Its network is replaced only while no firm acts.
type world struct {
	t       *testing.T
	ctx     context.Context
	dir     string
	network *network
	oracle  *oracle
}

func TestWhatUsersAreToldIsTrueOfTheChain(t *testing.T) {
	var first, last uint64
	_, err := fmt.Sscanf(cmp.Or(os.Getenv("QUILLWAY_WALLET_SEEDS"), "1-2"), "%d-%d", &first, &last)
	require.NoError(t, err, "QUILLWAY_WALLET_SEEDS must be a range, such as 100-199 or 7-7")
	devnettest.Program(t)
	for seed := first; seed <= last; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			play(t, seed)
		})
	}
}

func play(t *testing.T, seed uint64) {
	ctx, cancel := context.WithTimeout(t.Context(), longestPlay)
	defer cancel()
	w := &world{t: t, ctx: ctx, dir: devnettest.Folder(t), oracle: newOracle()}
	refound := w.startNetwork()
	var firms []*firm
	for number := range uint64(firmCount) {
		firms = append(firms, w.newFirm(seed, number))
	}
	together := func(do func(*firm)) {
		var acting sync.WaitGroup
		for _, f := range firms {
			acting.Go(func() { do(f) })
		}
		acting.Wait()
		w.awaitQuiet()
	}

	blocks := newChain()
	together(func(f *firm) { f.play(stepsBefore); f.finishErrands() })
	together((*firm).closeForTheRefounding)
	w.readBlocks(blocks)
	paidBefore := len(blocks.payments)

	refound()
	together(func(f *firm) { f.play(stepsAfter / 2); f.mayPublish(); f.play(stepsAfter / 2); f.finishErrands() })
	w.readBlocks(blocks)

	for _, broken := range w.oracle.judge(blocks) {
		t.Error(broken)
	}
	made := w.oracle.shareMade(blocks)
	t.Logf("%d claims, %d payments before the refounding and %d after; %.0f%% of what was intended is paid",
		len(w.oracle.claims), paidBefore, len(blocks.payments)-paidBefore, 100*made)
	assert.Greater(t, made, 0.5, "a run that pays little shows nothing")
	assert.Greater(t, len(blocks.payments), paidBefore, "nothing was paid after the refounding")
}

// must unwraps a call that has no reason to fail.
func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}
