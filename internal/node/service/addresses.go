package service

import (
	"bytes"
	"context"
	"encoding/json"
	"io"
	"time"

	"github.com/tallyport/quillway/client/dial"
	"github.com/tallyport/quillway/internal/sys/durable"
	"github.com/tallyport/quillway/internal/sys/wait"
	"github.com/tallyport/quillway/ledger"
)

// A node saves the last answers of DNS, so that it finds its peers, its base node and its bucket though it starts while DNS
// is down. It saves its address book, so that it finds peers though none is where the settings say any more. The files are
// only caches: if they cannot be read or written, the node goes on without them.
const (
	addressesName         = "addresses.json"
	addressBookName       = "address-book"
	addressSavingInterval = 10 * time.Second
)

// recallAddresses must come before the node's first connection.
func (s *service) recallAddresses() {
	var saved map[string][]string
	if json.Unmarshal(s.readCache(addressesName), &saved) == nil {
		dial.Recall(saved)
	}
	s.book.Merge(s.readCache(addressBookName))
}

func (s *service) readCache(name string) []byte {
	file, err := s.env.FS.Open(s.env.FS.PathJoin(s.config.Data, name))
	if err != nil {
		return nil
	}
	defer file.Close()
	data, _ := io.ReadAll(file) // a part does not decode
	return data
}

// saveAddresses writes each file whenever it has changed, until ctx ends.
func (s *service) saveAddresses(ctx context.Context, known func() map[string][]string) {
	saved := map[string][]byte{addressesName: []byte("{}")}
	for wait.For(ctx, addressSavingInterval) {
		answers, _ := json.Marshal(known()) // strings cannot fail
		for name, data := range map[string][]byte{addressesName: answers, addressBookName: s.book.Encode()} {
			if !bytes.Equal(data, saved[name]) && durable.WriteFile(s.env.FS, s.env.FS.PathJoin(s.config.Data, name), data) == nil {
				saved[name] = data
			}
		}
	}
}

// isStranger takes everyone for one on a private network, until the node is open and can tell.
func (s *service) isStranger(key ledger.Key) bool {
	if n := s.opened.Load(); n != nil {
		return n.IsStranger(key)
	}
	return s.genesis.Settings.Private()
}
