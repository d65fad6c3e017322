package client

import (
	"crypto/sha256"
	"fmt"
	"os"
	"strings"
)

// A CheckpointStore is a Store that also keeps how far a wallet has matched it with the account's transfers. Any
// other store gets a record that says so every 100 nonces, and each new wallet looks up the transfers since.
type CheckpointStore interface {
	Store
	// Checkpoint returns a nonce that SetCheckpoint was given, if there is one. An older one only costs time. But it must
	// never be newer than the records, so keep it where a backup takes both together.
	Checkpoint() (nonce uint64, ok bool)
	// SetCheckpoint need not survive a crash, and may fail in silence.
	SetCheckpoint(nonce uint64)
}

// A FileStore's checkpoint lies beside it, so that it needs no sync: the store's own file must never end in unsynced
// bytes. The checkpoint names the store's last record, and so counts for nothing beside an older copy.
const checkpointSuffix = ".checkpoint"

// everyNonce goes into a checkpoint's sum. Earlier releases, which took some nonces on trust, left it out.
const everyNonce = "every nonce "

// checkpointLine always has the same length, so that one replaces another in place.
func (s *FileStore) checkpointLine(kind string, nonce uint64, records int) string {
	head := fmt.Sprintf("%020d %020d ", nonce, records)
	summed := []byte(kind + head)
	if records > 0 {
		summed = append(summed, s.transfers[records-1]...)
	}
	return fmt.Sprintf("%s%x\n", head, sha256.Sum256(summed))
}

func (s *FileStore) parseCheckpoint(kind, line string) (nonce uint64, ok bool) {
	var records uint
	_, err := fmt.Sscanf(line, "%d %d", &nonce, &records)
	if err != nil || records > uint(len(s.transfers)) || line != s.checkpointLine(kind, nonce, int(records)) {
		return 0, false
	}
	return nonce, true
}

// Checkpoint implements CheckpointStore.
func (s *FileStore) Checkpoint() (nonce uint64, ok bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	text, _ := os.ReadFile(s.file.Name() + checkpointSuffix) // one that cannot be read is none
	lines := strings.SplitAfter(string(text), "\n")
	for _, line := range lines {
		if _, isLoose := s.parseCheckpoint("", line); isLoose {
			s.looseLine = line
		}
	}
	return s.parseCheckpoint(everyNonce, lines[0])
}

// looseCheckpoint returns an earlier release's checkpoint, if Checkpoint has found one, or else 0.
func (s *FileStore) looseCheckpoint() uint64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	nonce, _ := s.parseCheckpoint("", s.looseLine)
	return nonce
}

// SetCheckpoint implements CheckpointStore.
func (s *FileStore) SetCheckpoint(nonce uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if file, err := os.OpenFile(s.file.Name()+checkpointSuffix, os.O_WRONLY|os.O_CREATE, 0o600); err == nil {
		_, _ = file.WriteString(s.checkpointLine(everyNonce, nonce, len(s.transfers)) + s.looseLine) // see CheckpointStore
		_ = file.Close()
	}
}
