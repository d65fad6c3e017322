package client

import (
	"bytes"
	"fmt"
	"os"
)

// ReadFileStore returns the records of a FileStore without opening it, so another process may be paying from it.
// A record that is still being written is left out.
func ReadFileStore(path string) ([]Record, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	data = withLineEnd(data)
	whole := bytes.LastIndexByte(data, '\n') + 1
	records, err := parseLines(data[:whole])
	if err != nil || !isCutShort(data[whole:]) {
		return nil, fmt.Errorf("line %d of %s is damaged", len(records)+1, path)
	}
	return records, nil
}
