package audit

import (
	"errors"
	"maps"
	"math/bits"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/ledger"
)

func TestAnAuditFindsTheSameWithItsPastOnDisk(t *testing.T) {
	plots := map[string]plot{"an honest network": {}}
	for _, d := range doctored {
		if slices.Contains([]Check{CheckSaved, CheckRejected, CheckOrder, CheckBalance, CheckFresh, CheckRecent, CheckStream}, d.check) {
			plots[d.name] = d.plot
		}
	}
	for name, p := range plots {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			config := newWorld(t, p).config()
			inMemory, err := Run(t.Context(), config)
			require.NoError(t, err)
			config.kept = 1
			onDisk, err := Run(t.Context(), config)
			require.NoError(t, err)
			require.Positive(t, onDisk.books.Accounts.versions.older.size())
			require.Equal(t, inMemory.Failed, onDisk.Failed)
			require.Equal(t, inMemory.Transfers, onDisk.Transfers)
			require.Equal(t, inMemory.Checked[CheckStream], onDisk.Checked[CheckStream])
		})
	}
}

// A pastModel is a chain's past as plain maps have it.
type pastModel struct {
	places   map[shortID]location
	balances [][]uint64 // by height and position
}

const modelAccounts, modelBlockTransfers, modelKept = 300, 200, 1000

func growPast(t *testing.T, blocks uint64) (*chain, pastModel) {
	c := &chain{state: newDevState(modelAccounts, &ledger.DevOpening{}, nil)}
	model := pastModel{map[shortID]location{}, [][]uint64{make([]uint64, modelAccounts)}}
	random := rand.New(rand.NewPCG(1, 2))
	for height := uint64(1); height <= blocks; height++ {
		require.NoError(t, c.makeRoom(modelKept))
		balances := slices.Clone(model.balances[height-1])
		for range modelBlockTransfers {
			id := shortID(versionKey(accountPosition(random.Uint32()), random.Uint64())) // all in one shard, so that runs have many pages
			at := location{height, random.Uint32(), random.Uint32N(modelAccounts) &^ 31}
			c.places.recent.set(id, at)
			c.state.change(at.to).balance++
			model.places[id] = at
			balances[at.to]++
		}
		c.state.seal(height)
		model.balances = append(model.balances, balances)
	}
	return c, model
}

func TestALongChainTakesLittleMemoryAndLosesNothing(t *testing.T) {
	folder := t.TempDir()
	t.Setenv("TMPDIR", folder)
	c, model := growPast(t, 620)

	require.Less(t, c.places.recent.size(), modelKept+modelBlockTransfers)
	var versions int
	for _, some := range c.state.versions.recent.all() {
		versions += len(some)
	}
	require.Less(t, versions, modelKept+modelBlockTransfers)
	require.LessOrEqual(t, len(c.places.older.runs[0]), bits.Len(uint(len(model.places)/modelKept)))
	require.Greater(t, len(c.state.versions.older.runs[0]), 1, "an account must have versions in several runs")
	left, err := os.ReadDir(folder)
	require.NoError(t, err)
	require.Empty(t, left, "an audit that is killed must leave no file")

	require.True(t, maps.Equal(model.places, maps.Collect(c.places.all())))
	for id, want := range model.places {
		got, _ := c.places.get(id)
		id[len(id)-1]++
		if _, found := c.places.get(id); found || got != want {
			t.Fatalf("the transfer before %x is at %v, and not %v; or %x was found", id, got, want, id)
		}
	}
	for height, balances := range model.balances {
		for position := uint32(0); position < modelAccounts; position += 16 { // half of these never changed
			require.Equal(t, balances[position], c.state.heldAt(c.state.at(position).key, uint64(height)).balance)
		}
	}
	require.NoError(t, c.close())
}

func TestAnAuditThatCannotUseItsDiskSaysSo(t *testing.T) {
	c, model := growPast(t, 10)
	require.NoError(t, c.places.older.runs[0][0].file.Truncate(0))
	for id := range model.places {
		c.places.get(id)
	}
	require.ErrorContains(t, c.close(), "cannot read its temporary files")

	config := newWorld(t, plot{}).config()
	t.Setenv("TMPDIR", filepath.Join(t.TempDir(), "absent"))
	report, err := Run(t.Context(), config)
	require.NoError(t, errors.Join(err, report.Err()), "a short audit needs no disk")
	config.kept = 1
	report, err = Run(t.Context(), config)
	require.ErrorContains(t, err, "set TMPDIR")
	require.Empty(t, report.Violations)
	require.False(t, report.isSound)
}
