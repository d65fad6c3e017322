package service

import (
	"bytes"
	"context"
	"encoding/json"
	"time"

	"github.com/tallyport/quillway/client/dial"
	"github.com/tallyport/quillway/internal/sys/durable"
	"github.com/tallyport/quillway/internal/sys/wait"
)

// A node saves the last answers of DNS, so that it finds its peers, its base node and its bucket though it starts while DNS
// is down. The file is only a cache: if it cannot be read or written, the node goes on without it.
const (
	addressesName         = "addresses.json"
	addressSavingInterval = 10 * time.Second
)

func (s *service) addressesPath() string { return s.env.FS.PathJoin(s.config.Data, addressesName) }

// recallAddresses must come before the node's first connection.
func (s *service) recallAddresses() {
	file, err := s.env.FS.Open(s.addressesPath())
	if err != nil {
		return
	}
	defer file.Close()
	var saved map[string][]string
	if json.NewDecoder(file).Decode(&saved) == nil {
		dial.Recall(saved)
	}
}

// saveAddresses writes the file whenever the answers have changed, until ctx ends.
func (s *service) saveAddresses(ctx context.Context, known func() map[string][]string) {
	for saved := []byte("{}"); wait.For(ctx, addressSavingInterval); {
		text, _ := json.Marshal(known()) // strings cannot fail
		if !bytes.Equal(text, saved) && durable.WriteFile(s.env.FS, s.addressesPath(), text) == nil {
			saved = text
		}
	}
}
