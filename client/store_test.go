package client

import (
	"bytes"
	"context"
	"io"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/ledger"
)

func record(ref string, nonce uint64) Record {
	return Record{ref, ledger.Payment{Amount: 1, Nonce: nonce}.Sign(ledger.Hash{}, ledger.DevKey(0))}
}

// savedFile returns the path and contents of a closed store that holds the refs a and b.
func savedFile(t testing.TB) (string, []byte) {
	path := filepath.Join(t.TempDir(), "store")
	store, err := OpenFileStore(t.Context(), path)
	require.NoError(t, err)
	require.NoError(t, store.Save([]Record{record("a", 0), record("b", 1)}))
	require.NoError(t, store.Close())
	data, err := os.ReadFile(path)
	require.NoError(t, err)
	return path, data
}

func TestAStoreCutShortByACrashKeepsItsWholeSaves(t *testing.T) {
	path, first := savedFile(t)
	saveAgain := func() {
		store, err := OpenFileStore(t.Context(), path)
		require.NoError(t, err)
		held, err := store.Since(0)
		require.NoError(t, err)
		require.Equal(t, []ledger.Transfer{record("a", 0).Transfer, record("b", 1).Transfer}, held)
		require.NoError(t, store.Save([]Record{record("c", 2), record("d", 3), record("e", 4)}))
		require.ErrorContains(t, store.Save([]Record{record("f", 5), record("c", 6)}), `already has a transfer for the ref "c"`)
		require.NoError(t, store.Close())
	}
	saveAgain()
	data, err := os.ReadFile(path)
	require.NoError(t, err)
	line := bytes.IndexByte(data[len(first):], '\n') + 1
	for _, size := range []int{len(first) + 1, len(first) + line - 3, len(first) + line + 1, len(first) + 2*line + 20, len(data) - 2} {
		require.NoError(t, os.WriteFile(path, data[:size], 0o600))
		saveAgain()
	}
}

func TestAStoreWhoseDamagedLastLineWasRemovedKeepsTheRestOfThatSave(t *testing.T) {
	path, data := savedFile(t)
	data = data[:bytes.IndexByte(data, '\n')+1]
	for range 2 { // the second time, a later save is cut short
		require.NoError(t, os.WriteFile(path, data, 0o600))
		store, err := OpenFileStore(t.Context(), path)
		require.NoError(t, err)
		require.Equal(t, map[string]ledger.Transfer{"a": record("a", 0).Transfer}, store.ByRef())
		require.NoError(t, store.Close())
		data, err = os.ReadFile(path)
		require.NoError(t, err)
		data = append(data, '{')
	}
}

func TestAStoreThatLacksOnlyItsLastLineEndKeepsEveryLine(t *testing.T) {
	path, data := savedFile(t)
	for i, size := range []int{bytes.IndexByte(data, '\n'), len(data) - 1} {
		require.NoError(t, os.WriteFile(path, data[:size], 0o600))
		records, err := ReadFileStore(path)
		require.NoError(t, err)
		require.Len(t, records, i+1)
		for added, ref := range []string{"c", "d"} {
			store, err := OpenFileStore(t.Context(), path)
			require.NoError(t, err)
			require.Len(t, store.ByRef(), i+1+added)
			require.NoError(t, store.Save([]Record{record(ref, 2)}))
			require.NoError(t, store.Close())
		}
	}
}

func TestACutAtASectorsEdgeIsNeverConfusedWithARemovedLineEnd(t *testing.T) {
	records := []Record{record("a", 0), record("b", 1), record("c", 2)}
	for offset := range 512 {
		data := append(bytes.Repeat([]byte{'\n'}, offset), encodeSave(records, int64(offset))...)
		for size := offset + 1; size < len(data); size++ {
			if data[size] == '\n' {
				require.Equal(t, data[:size+1], withLineEnd(data[:size:size]))
			} else if size%512 == 0 {
				require.Len(t, withLineEnd(data[:size:size]), size)
			}
		}
	}
}

func TestASaveThatIsCutAtASectorsEdgeNeverEndsInAWholeLine(t *testing.T) {
	for offset := range 512 {
		lines := encodeSave([]Record{record("a", 0), record("b", 1), record("c", 2)}, int64(offset))
		for size := 512 - offset; size < len(lines); size += 512 {
			end := lines[bytes.LastIndexByte(lines[:size], '\n')+1 : size]
			require.True(t, len(end) > 0 && isCutShort(end), "%q", end)
		}
	}
}

func TestADamagedStoreIsRefusedAndLeftAsItIs(t *testing.T) {
	path, data := savedFile(t)
	for _, damaged := range [][]byte{
		bytes.Replace(data, []byte(`"b"`), []byte(`"c"`), 1),
		append(make([]byte, 10), data[10:]...),
		append(data[:len(data)-1:len(data)-1], 'x'),
	} {
		require.NoError(t, os.WriteFile(path, damaged, 0o600))
		_, err := OpenFileStore(t.Context(), path)
		require.ErrorContains(t, err, "is damaged")
		left, err := os.ReadFile(path)
		require.NoError(t, err)
		require.Equal(t, damaged, left)
	}
}

// The lines were synced and their payments sent long ago. Taken for a save that a crash cut short, each would be paid again.
func TestAStoreWhoseEndIsBlankedIsRefusedButNoneThatIsCutShort(t *testing.T) {
	path := filepath.Join(t.TempDir(), "store")
	load := func(data []byte) error {
		require.NoError(t, os.WriteFile(path, data, 0o600))
		store, err := OpenFileStore(t.Context(), path)
		if err != nil {
			return err
		}
		return store.Close()
	}
	store, err := OpenFileStore(t.Context(), path)
	require.NoError(t, err)
	require.NoError(t, store.Save([]Record{record("é\"crc\":1}\\\x00\ufffd💶", 0), record("", 1)}))
	require.NoError(t, store.Close())
	data, err := os.ReadFile(path)
	require.NoError(t, err)
	for at := range data {
		if end := data[bytes.LastIndexByte(data[:at], '\n')+1 : at]; !isCutShort(end) {
			require.Failf(t, "a crash would leave a store that does not open", "%q", end)
		}
		for _, blank := range []byte{0, 0xff} {
			damaged := append(data[:at:at], bytes.Repeat([]byte{blank}, len(data)-at)...)
			require.ErrorContains(t, load(damaged), "is damaged", "%q from byte %d", blank, at)
		}
	}
}

func TestAStoreHasOneUserAtATime(t *testing.T) {
	path, _ := savedFile(t)
	store, err := OpenFileStore(t.Context(), path)
	require.NoError(t, err)
	defer store.Close()
	ctx, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
	defer cancel()
	_, err = OpenFileStore(ctx, path)
	require.ErrorContains(t, err, "another process")
}

// Two wallets would each pay the same ref, and write over each other's lines.
func TestAFreeStoreOpensThoughTheTimeToWaitForItIsUp(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	store, err := OpenFileStore(ctx, filepath.Join(t.TempDir(), "store"))
	require.NoError(t, err)
	require.NoError(t, store.Close())
}

func TestAStoreHasOneUserUnderAllItsNames(t *testing.T) {
	path, link := filepath.Join(t.TempDir(), "store"), filepath.Join(t.TempDir(), "link")
	if err := os.Symlink(path, link); err != nil {
		t.Skip(err) // Windows asks for a privilege
	}
	store, err := OpenFileStore(t.Context(), link) // the file is not there yet
	require.NoError(t, err)
	defer store.Close()
	ctx, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
	defer cancel()
	_, err = OpenFileStore(ctx, path)
	require.ErrorContains(t, err, "another process")
}

func TestAStoreThatFailedTakesNothingMoreUntilItIsOpenedAgain(t *testing.T) {
	path, _ := savedFile(t)
	store, err := OpenFileStore(t.Context(), path)
	require.NoError(t, err)
	defer store.Close()
	working := store.file
	store.file = nil
	require.Error(t, store.Save([]Record{record("c", 2)}))
	store.file = working
	require.ErrorContains(t, store.Save([]Record{record("d", 2)}), "open the store again")
	_, err = store.Since(0)
	require.Error(t, err)
}

func TestSaveReturnsOnlyOnceTheFileIsSynced(t *testing.T) {
	reader, pipe, err := os.Pipe() // which can be written, and cannot be synced
	require.NoError(t, err)
	defer reader.Close()
	defer pipe.Close()
	require.ErrorContains(t, (&FileStore{refs: refs{}, file: pipe}).Save([]Record{record("a", 0)}), "sync")
}

func FuzzStoredLine(f *testing.F) {
	_, data := savedFile(f)
	f.Add(data[:bytes.IndexByte(data, '\n')])
	f.Fuzz(func(t *testing.T, line []byte) {
		if r, err := parseLine(line); err == nil {
			require.NotZero(t, r.Transfer.Amount())
		}
	})
}

// Wherever a connection breaks, what was delivered is the start of what would have been.
func FuzzEventsCutShort(f *testing.F) {
	const stream = "retry: 1000\n\nid: 1\nevent: block\ndata: {}\n\n: no news\n\nid: 2\nevent: transfer\ndata: {\"a\":1}\n\n"
	for cut := range uint(len(stream)) {
		f.Add(stream, cut)
	}
	read := func(text string) []Event {
		events := []Event{}
		_ = readEvents(strings.NewReader(text), func(e Event) bool { events = append(events, e); return true })
		return events
	}
	require.Len(f, read(stream), 2)
	f.Fuzz(func(t *testing.T, text string, cut uint) {
		text = strings.ReplaceAll(text, "\r", "")
		some := read(text[:min(cut, uint(len(text)))])
		require.Equal(t, read(text)[:len(some)], some)
	})
}

func TestARefsSecondRecordIsNeverTaken(t *testing.T) {
	path := filepath.Join(t.TempDir(), "store")
	first, unnamed := record("a", 0), []Record{record("", 2), record("", 3)}
	store, err := OpenFileStore(t.Context(), path)
	require.NoError(t, err)
	require.NoError(t, store.Save(append([]Record{first, record("a", 1)}, unnamed...)))
	require.NoError(t, store.Close())
	store, err = OpenFileStore(t.Context(), path)
	require.NoError(t, err)
	defer store.Close()
	found, _ := store.Find("a")
	open, _ := store.Since(0)
	require.Equal(t, []ledger.Transfer{first.Transfer, first.Transfer, unnamed[0].Transfer, unnamed[1].Transfer}, append([]ledger.Transfer{found}, open...))
}

// After a failed sync, Linux goes on showing the lines and never writes them. Only writing them again makes the next sync save them.
func TestOpeningAStoreWritesItsLinesAgain(t *testing.T) {
	path, before := savedFile(t)
	require.NoError(t, os.Chtimes(path, time.Time{}, time.Unix(1, 0)))
	store, err := OpenFileStore(t.Context(), path)
	require.NoError(t, err)
	require.NoError(t, store.Close())
	after, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Equal(t, before, after)
	info, err := os.Stat(path)
	require.NoError(t, err)
	require.Greater(t, info.ModTime().Unix(), int64(1))
}

// A store that a power loss takes away with its folder would pay every ref a second time.
func TestTheFoldersAboveAStoreSurviveAPowerLoss(t *testing.T) {
	home := t.TempDir()
	path, fails := filepath.Join(home, "wallet", "stores", "mine.jsonl"), map[string]error{filepath.Dir(home): syscall.EACCES}
	var synced []string
	defer func(usual func(string) error) { syncFolder = usual }(syncFolder)
	syncFolder = func(folder string) error {
		synced = append(synced, folder)
		return fails[folder]
	}
	for range 2 { // whoever made the folders may have been killed before it synced them
		synced = nil
		store, err := OpenFileStore(t.Context(), path)
		require.NoError(t, err)
		require.NoError(t, store.Close())
		require.Subset(t, synced, []string{home, filepath.Join(home, "wallet"), filepath.Dir(path)})
	}
	fails[home] = syscall.EIO
	_, err := OpenFileStore(t.Context(), path)
	require.ErrorIs(t, err, syscall.EIO)
}

// A slow root disk must not hold up a wallet whose store is on another.
func TestAStoreSyncsNoFolderOfAnotherDisk(t *testing.T) {
	const disk = "/dev/shm"
	if !isMountPoint(disk) {
		t.Skip("this machine has no " + disk)
	}
	var synced []string
	defer func(usual func(string) error) { syncFolder = usual }(syncFolder)
	syncFolder = func(folder string) error {
		synced = append(synced, folder)
		return nil
	}
	require.NoError(t, syncPath(disk+"/wallet/mine.jsonl"))
	require.Equal(t, []string{disk + "/wallet", disk}, synced)
}

// The store reads from the middle of a file whose first half is zeros. So it sees lines that are not where they belong, as after a failed sync.
func TestOpeningAStoreWritesEveryByteAgain(t *testing.T) {
	path, lines := savedFile(t)
	require.NoError(t, os.WriteFile(path, append(make([]byte, len(lines)), lines...), 0o600))
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	require.NoError(t, err)
	defer file.Close()
	_, err = file.Seek(int64(len(lines)), io.SeekStart)
	require.NoError(t, err)
	require.NoError(t, (&FileStore{refs: refs{}, file: file}).load())
	after, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Equal(t, lines, after[:len(lines)])
}

func TestAStoreOpensOnlyOnceItsFileIsSynced(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux refuses to sync the null device")
	}
	file, err := os.OpenFile(os.DevNull, os.O_RDWR, 0)
	require.NoError(t, err)
	defer file.Close()
	require.ErrorContains(t, (&FileStore{refs: refs{}, file: file}).load(), "sync "+os.DevNull)
}
