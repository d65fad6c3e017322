package votes

import (
	"bytes"
	"io/fs"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/internal/votes/guard"
	"github.com/tallyport/quillway/ledger"
)

const dir = "/votes"

var key = ledger.Key{1}

func diskWithRecord(t *testing.T, record []byte) *vfs.MemFS {
	disk := vfs.NewCrashableMem()
	require.NoError(t, Create(disk, dir, key))
	j, found, err := Open(disk, dir, key)
	require.NoError(t, err)
	require.Empty(t, found)
	require.NoError(t, j.Save(record))
	require.Error(t, j.Save(make([]byte, MaxRecordBytes+1)))
	return disk.CrashClone(vfs.CrashCloneCfg{})
}

func TestTheLargestRecordSurvivesPowerLoss(t *testing.T) {
	record := bytes.Repeat([]byte{9}, MaxRecordBytes)
	_, found, err := Open(diskWithRecord(t, record), dir, key)
	require.NoError(t, err)
	require.Equal(t, record, found)
}

func TestAJournalInNewFoldersSurvivesPowerLoss(t *testing.T) {
	const dir = "/srv/signer/votes"
	disk := vfs.NewCrashableMem()
	require.NoError(t, Create(disk, dir, key))
	_, _, err := Open(disk.CrashClone(vfs.CrashCloneCfg{}), dir, key)
	require.NoError(t, err)
}

func TestCreateNeverReplacesVotes(t *testing.T) {
	require.ErrorIs(t, Create(diskWithRecord(t, []byte("voted")), dir, key), fs.ErrExist)
}

func TestAnotherKeysJournalIsLost(t *testing.T) {
	_, _, err := Open(diskWithRecord(t, []byte("voted")), dir, ledger.Key{2})
	require.ErrorIs(t, err, ErrLost)
}

func TestALossIsNeverForgottenWhereverRecreateIsCutShort(t *testing.T) {
	for _, missing := range []string{dir, dir + "/journal", dir + "/guard"} {
		for step, finished := int32(0), false; !finished; step++ {
			require.Less(t, step, int32(1000), "it never succeeds")
			disk := diskWithRecord(t, []byte("voted"))
			require.NoError(t, disk.RemoveAll(missing))
			require.NoError(t, makeDir(disk, dir+"/sync"))
			require.NoError(t, makeDir(disk, dir))
			_, _, err := Open(disk, dir, key)
			require.ErrorIs(t, err, ErrLost)

			_, err = Recreate(errorfs.Wrap(disk, errorfs.ErrInjected.If(errorfs.OnIndex(step))), dir, key, []byte("lost"))
			finished = err == nil && step > 30
			_, found, openErr := Open(disk.CrashClone(vfs.CrashCloneCfg{}), dir, key)
			if err != nil && openErr != nil {
				require.ErrorIs(t, openErr, ErrLost)
			} else {
				require.Equal(t, "lost", string(found))
			}
		}
	}
}

func TestRecreateKeepsWhatASoundGuardHasSigned(t *testing.T) {
	disk := diskWithRecord(t, nil)
	sign := func(hash ledger.Hash) error {
		g, err := guard.Open(disk, dir, ledger.Hash{}, ledger.NewVoteSecret([32]byte{1}))
		require.NoError(t, err)
		_, err = g.Sign(5, hash)
		return err
	}
	require.NoError(t, sign(ledger.Hash{1}))
	require.NoError(t, disk.Remove(dir+"/journal"))
	_, err := Recreate(disk, dir, key, []byte("lost"))
	require.NoError(t, err)
	require.ErrorIs(t, sign(ledger.Hash{2}), guard.ErrRefused)
}
