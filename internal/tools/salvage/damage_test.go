package salvage

import (
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/internal/archive"
	"github.com/tallyport/quillway/internal/archive/bucket"
	"github.com/tallyport/quillway/internal/chain"
	"github.com/tallyport/quillway/internal/finality"
	"github.com/tallyport/quillway/ledger"
	"github.com/tallyport/quillway/ledger/codec"
	"github.com/tallyport/quillway/ledger/ledgertest"
)

// copyOf returns a copy of a bucket without some objects and folders.
func (r *ruin) copyOf(dir string, without ...string) string {
	to := r.t.TempDir()
	require.NoError(r.t, os.CopyFS(to, os.DirFS(dir)))
	for _, name := range without {
		require.NoError(r.t, os.RemoveAll(filepath.Join(to, name)))
	}
	return to
}

func TestDamageToAnyOneObjectCostsNoBalanceButThoseOfTheTailAndVerifyNeverHidesThat(t *testing.T) {
	r := newRuin(t)
	whole, survey := r.backedUp(), Survey{Lost: []string{ana, bo, producer, gateway}}
	require.NoError(t, fs.WalkDir(os.DirFS(whole), ".", func(name string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		for _, isLost := range []bool{true, false} {
			dir := r.copyOf(whole, name)
			if data, _ := os.ReadFile(filepath.Join(whole, name)); !isLost && len(data) > 0 {
				data[len(data)/2] ^= 1
				require.NoError(t, os.WriteFile(filepath.Join(dir, name), data, 0o600))
			}
			survivor := r.survivor(producer, 3)
			survivor.buckets = []string{dir}
			file, refusal := survivor.write(survey)
			if strings.Contains(file, "# After block 129.\n") {
				continue
			}
			require.Error(t, refusal, "%s: it wrote older balances unasked", name)
			require.True(t, strings.HasPrefix(name, "tail/") || name == "genesis.json", "%s: %v", name, refusal)
			report, err := archive.Verify(t.Context(), archive.Options{Bucket: bucket.Folder{FS: vfs.Default, Dir: dir}}, ledger.Key{}, r.Genesis, true)
			require.True(t, err != nil || len(report.Faults) > 0, "%s: the bucket passes, and yet: %v", name, refusal)
		}
		return nil
	}))
}

type links []finality.Link

func (l *links) Code(c *codec.Codec) { codec.List(c, (*[]finality.Link)(l), 100) }

func TestLinksLeadPastLostHeadsAndNoFlagPassesOverASoundSnapshot(t *testing.T) {
	r := newRuin(t)
	dir, survey := r.copyOf(r.backedUp(), "segments/000000000000", "spares"), Survey{Lost: []string{ana, bo, producer, gateway}, GiveUpAfter: 3}
	survivor := r.survivor(producer, 3)
	survivor.buckets = []string{dir}
	survivor.refuses("segments/000000000000", survey)

	var batch links // the turn began among the lost heads, so only the snapshot has its mandate
	for heights := []uint64{0, 1, 2, 70, 75}; len(heights) > 1; heights = heights[1:] {
		link, err := finality.NewLink(r.Chain(), heights[1], heights[0])
		require.NoError(t, err)
		link.BaseHeight = r.Genesis.Base.Height + uint64(len(batch)) + 1
		batch = append(batch, *link)
	}
	r.post(r.Anchor(70))
	r.post(r.Anchor(75))
	require.NoError(t, bucket.Folder{FS: vfs.Default, Dir: dir}.Put(t.Context(), "links/000000000001", codec.Encode(&batch)))
	mandates, _ := filepath.Glob(filepath.Join(dir, "snapshots", "*", "mandate"))
	bare, _ := filepath.Rel(dir, mandates[0])
	for in, isWhole := range map[string]bool{dir: true, r.copyOf(dir, bare): false} {
		options := archive.Options{Bucket: bucket.Folder{FS: vfs.Default, Dir: in}, Lost: []chain.Span{{First: 1, Last: 63}}}
		report, err := archive.Verify(t.Context(), options, ledger.Key{}, r.Genesis, true)
		require.NoError(t, err)
		require.Contains(t, report.Faults[0], "a change of signers or settings", "the survivor has those, and a restore would not")
		require.Equal(t, isWhole, len(report.Faults) == 1, report.Faults)
	}
	survivor = r.survivor(producer, 3)
	survivor.buckets, survey.GiveUpAfter = []string{dir}, 0
	survivor.writes(129, survey)

	t.Log("A disk that has skipped heads judges their anchors by the links that it has kept.")
	survivor.buckets = nil
	survey.Tips = tips(r.survivor(ana, 129), r.survivor(bo, 129))
	survey.Lost = []string{gateway}
	survivor.writes(129, survey)
}

func TestWhatAGuestHasArchivedInACopyCounts(t *testing.T) {
	r := newRuin(t)
	whole := r.archivedBy("partner", r.Chain())
	dir := r.copyOf(whole, "segments/000000000064")
	own := filepath.Join(dir, "guests", ledger.KeyOf(ledgertest.Key("partner")).String(), "segments", "000000000064")
	require.NoError(t, os.CopyFS(own, os.DirFS(filepath.Join(whole, "segments", "000000000064"))))
	require.EqualValues(t, 127, tips(r.keeper(dir, 0))[0].Height)

	survivor, survey := r.survivor(producer, 3), Survey{Lost: []string{ana, bo, gateway}}
	survivor.buckets = []string{dir}
	survivor.refuses("blocks up to 129", survey)
	survey.GiveUpAfter = 127
	survivor.writes(127, survey)
}
