package evidence

import (
	"bytes"
	"context"
	"io"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/internal/sys/durable"
	"github.com/tallyport/quillway/ledger"
	"github.com/tallyport/quillway/ledger/codec"
	"github.com/tallyport/quillway/ledger/ledgertest"
)

func TestFalseMandatesAreKeptOnceEachAndUpToALimit(t *testing.T) {
	s := Open(vfs.NewMem(), "")
	for i := range uint64(maxFalseMandates + 1) {
		m := ledger.Mandate{Turn: ledger.Turn{Work: ledger.WorkOf(i)}}
		require.Equal(t, i < maxFalseMandates, s.keepMandate(m))
		require.False(t, s.keepMandate(m))
	}
}

func TestAnEvidenceFileWithAnyDamageIsStartedAgain(t *testing.T) {
	disk := vfs.NewMem()
	s := Open(disk, "")
	s.Keep(ledgertest.Equivocation(ledger.Hash{}))
	require.NoError(t, s.write())
	require.Equal(t, s.evidence, Open(disk, "").evidence)
	file, err := disk.Open(s.path())
	require.NoError(t, err)
	whole, err := io.ReadAll(file)
	require.NoError(t, err)
	require.NoError(t, file.Close())
	for i := range whole {
		flipped := slices.Clone(whole)
		flipped[i] ^= 1
		for _, damaged := range [][]byte{flipped, whole[:i]} {
			require.NoError(t, durable.WriteFile(disk, s.path(), damaged))
			require.Zero(t, Open(disk, "").proofs, "byte %d", i)
		}
	}
}

func TestANodeStopsIfItCannotSaveEvidence(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := Open(vfs.NewMem(), "no/such/folder")
		s.keepMandate(*ledgertest.NewSigners(0, 1).Next(ledgertest.NewSigners(0, 1).Genesis().Tip()).Mandate)
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		require.ErrorContains(t, s.Run(ctx), "saving evidence")
	})
}

func TestEvidenceComesBackHoweverLongItCouldNotBeRead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk, mended := vfs.NewMem(), time.Now().Add(time.Hour)
		s := Open(disk, "")
		s.keepMandate(*ledgertest.NewSigners(0, 1).Next(ledgertest.NewSigners(0, 1).Genesis().Tip()).Mandate)
		require.NoError(t, s.write())
		failing := errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpFileRead && time.Now().Before(mended) {
				return errorfs.ErrInjected
			}
			return nil
		}))
		for _, lasts := range []time.Duration{10 * time.Minute, time.Hour} {
			s = Open(failing, "")
			s.Keep(ledgertest.Equivocation(ledger.Hash{}))
			ctx, cancel := context.WithTimeout(t.Context(), lasts)
			require.NoError(t, s.Run(ctx))
			cancel()
		}
		require.Len(t, s.mandates, 1, "with no restart")
		require.Len(t, s.evidence, 1)
		require.Equal(t, s.proofs, Open(disk, "").proofs)
	})
}

func TestEvidenceThatOneStartCouldNotReadIsNotWrittenOver(t *testing.T) {
	for outage, proofs := range map[time.Duration]int{5 * time.Second: 3, time.Hour: 3} { // a bad sector stops no saving
		synctest.Test(t, func(t *testing.T) {
			disk, mended := vfs.NewMem(), time.Now().Add(outage)
			s := Open(disk, "")
			s.keepMandate(*ledgertest.NewSigners(0, 1).Next(ledgertest.NewSigners(0, 1).Genesis().Tip()).Mandate)
			s.Keep(ledgertest.Equivocation(ledger.Hash{}))
			require.NoError(t, s.write())

			s = Open(errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
				if op.Kind == errorfs.OpFileRead && time.Now().Before(mended) {
					return errorfs.ErrInjected
				}
				return nil
			})), "")
			s.Keep(ledgertest.Equivocation(ledger.Hash{})) // which a peer repeats
			fresh := ledgertest.Equivocation(ledger.Hash{})
			fresh.Author[0]++
			s.Keep(fresh)
			ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
			defer cancel()
			require.NoError(t, s.Run(ctx))
			saved := Open(disk, "")
			require.Equal(t, proofs, len(saved.evidence)+len(saved.mandates))
		})
	}
}

func FuzzEvidenceFile(f *testing.F) {
	signers := ledgertest.NewSigners(0, 1)
	saved := proofs{[]ledger.Evidence{ledgertest.Equivocation(ledger.Hash{})}, []ledger.Mandate{*signers.Next(signers.Genesis().Tip()).Mandate}}
	f.Add(codec.Encode(&saved), true)
	f.Add(codec.Encode(&saved), false)
	f.Add(codec.Encode(&saved)[:300], true)
	f.Fuzz(func(t *testing.T, body []byte, summed bool) {
		disk, contents := vfs.NewMem(), bytes.Clone(body)
		if sum := ledger.LeafHash(body); summed {
			contents = append(sum[:], body...)
		}
		file, err := disk.Create("evidence", vfs.WriteCategoryUnspecified)
		require.NoError(t, err)
		_, err = file.Write(contents)
		require.NoError(t, err)
		require.NoError(t, file.Close())

		if read := Open(disk, "").proofs; summed && codec.Decode(body, new(proofs)) == nil {
			require.Equal(t, body, codec.Encode(&read))
		} else {
			require.Zero(t, read)
		}
	})
}
