package history

import (
	"os"
	"path/filepath"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
)

func scan(t *testing.T, path string) (map[int]*Record, error) {
	reader, err := Open(path)
	if err != nil {
		return nil, err
	}
	defer reader.Close()
	var mu sync.Mutex
	records := map[int]*Record{}
	return records, reader.Scan(t.Context(), func(line int, r *Record) {
		mu.Lock()
		defer mu.Unlock()
		records[line] = r
	})
}

func TestEveryRecordComesBackWithItsLineNumber(t *testing.T) {
	const lines = 20_000 // several chunks
	read := func(line int) *Record {
		return &Record{Op: OpRead, DueUs: int64(line), Tries: []Try{{Via: 1, Answer: Answer{Balance: 1 << 62, Height: 3}}}}
	}
	for _, name := range []string{"plain.jsonl", "packed.jsonl.zst"} {
		path := filepath.Join(t.TempDir(), name)
		writer, err := Create(path)
		require.NoError(t, err)
		writer.Write(&Record{Op: OpStart, Run: &Run{Version: Version}})
		for line := 2; line <= lines; line++ {
			writer.Write(read(line))
		}
		require.NoError(t, writer.Close())

		records, err := scan(t, path)
		require.NoError(t, err)
		require.Len(t, records, lines-1)
		for line, r := range records {
			require.Equal(t, read(line), r)
		}
	}
}

const startLine = `{"op":"start","run":{"version":1}}` + "\n"

func scanText(t *testing.T, text string) (map[int]*Record, error) {
	path := filepath.Join(t.TempDir(), "history")
	require.NoError(t, os.WriteFile(path, []byte(text), 0o600))
	return scan(t, path)
}

func TestOnlyTheLastLineMayBeCutShort(t *testing.T) {
	records, err := scanText(t, startLine+`{"op":"read"}`+"\n"+`{"op":"re`)
	require.NoError(t, err)
	require.Len(t, records, 1)

	_, err = scanText(t, startLine+`{"op":"re`+"\n"+`{"op":"read"}`+"\n")
	require.ErrorContains(t, err, "line 2")

	_, err = scanText(t, `{"op":"read"}`+"\n")
	require.ErrorContains(t, err, "not a history")
}

func FuzzScan(f *testing.F) {
	f.Add(`{"op":"transfer","tries":[{"status":"confirmed","height":3}]}` + "\n")
	f.Fuzz(func(t *testing.T, text string) { _, _ = scanText(t, startLine+text) })
}
