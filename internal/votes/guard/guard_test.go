package guard

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/tallyport/quillway/internal/votes/register"
	"github.com/tallyport/quillway/ledger"
)

var (
	chainID = ledger.Hash{7}
	secret  = ledger.NewVoteSecret([32]byte{1})
)

func TestOneHashForAHeightThroughPowerLossAndFailedWrites(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		disk, fault := vfs.NewCrashableMem(), &errorfs.Toggle{Injector: errorfs.ErrInjected}
		require.NoError(t, Create(disk, "/"))
		var g *Guard
		restart := func(t *rapid.T) {
			fault.Off()
			disk = disk.CrashClone(vfs.CrashCloneCfg{})
			var err error
			g, err = Open(errorfs.Wrap(disk, fault), "/", chainID, secret)
			require.NoError(t, err)
		}
		restart(t)
		var last ledger.Statement
		broken := false
		t.Repeat(map[string]func(*rapid.T){
			"lose power":     func(t *rapid.T) { restart(t); broken = false },
			"break the disk": func(*rapid.T) { fault.On(); broken = true },
			"sign": func(t *rapid.T) {
				asked := ledger.Signing(rapid.Uint64Range(0, 12).Draw(t, "height"), ledger.Hash{rapid.ByteMax(1).Draw(t, "hash")})
				signature, err := g.Sign(asked.Height, asked.Hash)
				switch {
				case asked.Height > last.Height && broken:
					require.ErrorIs(t, err, errorfs.ErrInjected)
				case asked.Height > last.Height || asked == last:
					require.Equal(t, secret.Vote(chainID, asked), signature)
					last = asked
				default:
					require.ErrorIs(t, err, ErrRefused)
				}
				require.Equal(t, err != nil, signature == ledger.VoteSignature{})
			},
		})
	})
}

func TestAGuardWithoutItsFileDoesNotOpen(t *testing.T) {
	disk := vfs.NewMem()
	for range 2 {
		_, err := Open(disk, "/", chainID, secret)
		require.ErrorIs(t, err, register.ErrLost)
	}
}

func TestEachRefusalStandsAlone(t *testing.T) {
	disk, fault := vfs.NewMem(), &errorfs.Toggle{Injector: errorfs.ErrInjected}
	require.NoError(t, Create(disk, "/"))
	g, err := Open(disk, "/", chainID, secret)
	require.NoError(t, err)
	sign := func(height uint64, hash ledger.Hash) error {
		_, err := g.Sign(height, hash)
		return err
	}
	require.ErrorIs(t, sign(0, ledger.Hash{}), ErrRefused, "the genesis")
	for range 2 { // before a restart, and after it
		require.NoError(t, sign(5, ledger.Hash{1}))
		g, err = Open(errorfs.Wrap(disk, fault), "/", chainID, secret)
		require.NoError(t, err)
		require.ErrorIs(t, sign(5, ledger.Hash{2}), ErrRefused, "another hash")
		require.ErrorIs(t, sign(4, ledger.Hash{1}), ErrRefused, "a lower height")
	}
	fault.On()
	require.ErrorIs(t, sign(6, ledger.Hash{1}), errorfs.ErrInjected)

	require.NoError(t, register.Create(disk, "/"+FileName, markBytes, []byte("short")))
	require.ErrorIs(t, Check(disk, "/"), register.ErrLost)
}

func TestAWindowOfSignaturesCanBeGivenAgainAfterACrashAndNoOthers(t *testing.T) {
	for _, window := range []uint64{1, 4, ledger.MaxWindow} {
		disk := vfs.NewCrashableMem()
		require.NoError(t, Create(disk, "/"))
		g, err := Open(disk, "/", chainID, secret)
		require.NoError(t, err)
		const last, skipped = 40, 38
		for height := uint64(1); height < skipped; height++ {
			g.Prepare(window, Block{height, ledger.Hash{byte(height)}})
		}
		g.Prepare(window, Block{last - 1, ledger.Hash{last - 1}}, Block{last, ledger.Hash{last}})

		g, err = Open(disk.CrashClone(vfs.CrashCloneCfg{}), "/", chainID, secret)
		require.NoError(t, err)
		for height := range uint64(last + 1) {
			_, err = g.Sign(height, ledger.Hash{byte(height)})
			isKept := height+window > last || window > 2 && height+window == last // the mark before a window with a gap
			require.Equal(t, isKept && height != skipped, err == nil, "height %d in a window of %d", height, window)
			_, err = g.Sign(height, ledger.Hash{byte(height), 1})
			require.ErrorIs(t, err, ErrRefused)
		}
	}
}

func TestTheGuardSignsAHeightThatItPassedOverOnlyOnceAndOnlyIfItIsSureOfThat(t *testing.T) {
	disk := vfs.NewCrashableMem()
	require.NoError(t, Create(disk, "/"))
	reopen := func() *Guard {
		disk = disk.CrashClone(vfs.CrashCloneCfg{})
		g, err := Open(disk, "/", chainID, secret)
		require.NoError(t, err)
		g.Prepare(4)
		return g
	}
	reopen().Prepare(4, Block{1, ledger.Hash{1}}, Block{2, ledger.Hash{2}}, Block{5, ledger.Hash{5}}, Block{7, ledger.Hash{7}})
	for height, signs := range map[uint64]bool{1: false, 2: false, 3: false, 4: true, 5: false, 6: true, 7: false} {
		_, err := reopen().Sign(height, ledger.Hash{0, 1})
		require.Equal(t, signs, err == nil, "height %d", height)
		_, err = reopen().Sign(height, ledger.Hash{0, 2})
		require.ErrorIs(t, err, ErrRefused)
	}

	reopen().Prepare(1, Block{8, ledger.Hash{8}}, Block{9, ledger.Hash{9}})
	_, err := reopen().Sign(8, ledger.Hash{0, 1})
	require.ErrorIs(t, err, ErrPassed, "a narrower window has made it forget that height")
	_, err = reopen().Sign(9, ledger.Hash{0, 1})
	require.NotErrorIs(t, err, ErrPassed)
}
