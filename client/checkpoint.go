package client

import (
	"crypto/sha256"
	"fmt"
	"os"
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

// checkpointLine always has the same length, so that one replaces another in place.
func (s *FileStore) checkpointLine(nonce uint64, records int) string {
	head := fmt.Sprintf("%020d %020d ", nonce, records)
	summed := []byte("every nonce " + head) // so one from a release that skipped nonces counts for nothing
	if records > 0 {
		summed = append(summed, s.transfers[records-1]...)
	}
	return fmt.Sprintf("%s%x\n", head, sha256.Sum256(summed))
}

// Checkpoint implements CheckpointStore.
func (s *FileStore) Checkpoint() (nonce uint64, ok bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	line, _ := os.ReadFile(s.file.Name() + checkpointSuffix) // one that cannot be read is none
	var records uint
	_, err := fmt.Sscanf(string(line), "%d %d", &nonce, &records)
	if err != nil || records > uint(len(s.transfers)) || string(line) != s.checkpointLine(nonce, int(records)) {
		return 0, false
	}
	return nonce, true
}

// SetCheckpoint implements CheckpointStore.
func (s *FileStore) SetCheckpoint(nonce uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if file, err := os.OpenFile(s.file.Name()+checkpointSuffix, os.O_WRONLY|os.O_CREATE, 0o600); err == nil {
		_, _ = file.WriteString(s.checkpointLine(nonce, len(s.transfers))) // see CheckpointStore
		_ = file.Close()
	}
}
