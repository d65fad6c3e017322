package simchain

import (
	"bytes"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strconv"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tallyport/quillway/internal/sys/durable"
	"github.com/tallyport/quillway/ledger"
)

const (
	historyName = "blocks.jsonl"
	// countName holds a number of lines that the history has had at least. Zeros hide the ends of lines, so without it a
	// blank end of the history could pass for one torn line.
	countName = "blocks.count"
)

// Shown is a block of any fork, and when a client could first see it. Apart from Raw and the time,
// its fields are a convenience that an auditor can work out for itself.
type Shown struct {
	Height      uint64      `json:"height"`
	Hash        ledger.Hash `json:"hash"`
	Parent      ledger.Hash `json:"parent"`
	ShownMillis int64       `json:"shown_ms"`
	Raw         Bytes       `json:"raw"`
}

// Bytes are hex in JSON.
type Bytes []byte

// MarshalText implements encoding.TextMarshaler.
func (b Bytes) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, b), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (b *Bytes) UnmarshalText(text []byte) (err error) {
	*b, err = hex.AppendDecode(nil, text)
	return err
}

// openHistory returns the saved blocks, and the file to append to. A torn last line was never
// shown, and is cut off. So are the last few from one with zeros in it, which a power loss leaves in a write that was
// not synced: if they were shown after all, that is no worse than a reorg. Any other damage is an error, because nobody
// else has the base chain.
func openHistory(dir string) (*os.File, []Shown, error) {
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return nil, nil, err
	}
	path := filepath.Join(dir, historyName)
	data, err := os.ReadFile(path)
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		return nil, nil, err
	}
	size := len(data)
	data = data[:bytes.LastIndexByte(data, '\n')+1]
	if hole := bytes.IndexByte(data, 0); hole >= 0 && bytes.Count(data[hole:], []byte("\n")) < ledger.FinalDepth {
		data = data[:bytes.LastIndexByte(data[:hole], '\n')+1]
	}
	var history []Shown
	for line := range bytes.Lines(data) {
		var shown Shown
		if err := json.Unmarshal(line, &shown); err != nil {
			return nil, nil, fmt.Errorf("line %d of %s is damaged; start a new network: %w", len(history)+1, path, err)
		}
		history = append(history, shown)
	}
	if count := readCount(dir); count >= len(history)+ledger.FinalDepth {
		return nil, nil, fmt.Errorf("%s is damaged from line %d of %d; if a restart does not mend that, start a new network", path, len(history)+1, count)
	}
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return nil, nil, err
	}
	// The lines may come from a write that was killed before its sync. If that sync failed, no later one would save them.
	if _, err = file.Write(data); err == nil && len(data) < size {
		err = file.Truncate(int64(len(data)))
	}
	if err := errors.Join(err, file.Sync(), durable.SyncDir(vfs.Default, dir)); err != nil {
		return nil, nil, errors.Join(err, file.Close())
	}
	return file, history, nil
}

// readCount returns 0 if it cannot tell.
func readCount(dir string) int {
	text, _ := os.ReadFile(filepath.Join(dir, countName))
	count, _ := strconv.Atoi(string(text))
	return count
}

// noteCount follows a sync of the history. It needs none itself, since an old count is still true.
func noteCount(dir string, count int) error {
	file, err := os.OpenFile(filepath.Join(dir, countName), os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	_, err = fmt.Fprintf(file, "%012d", count)
	return errors.Join(err, file.Close())
}

func appendHistory(file *os.File, blocks []Shown) error {
	lines := json.NewEncoder(file)
	for _, shown := range blocks {
		if err := lines.Encode(shown); err != nil {
			return err
		}
	}
	return file.Sync()
}
