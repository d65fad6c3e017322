package rig

import (
	"bufio"
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/tallyport/quillway/internal/peer"
	"github.com/tallyport/quillway/internal/tenure"
	"github.com/tallyport/quillway/ledger"
)

// A Signature is a sign vote that a signer's own code sent, as opposed to a
// liar around it. Repeats of one are left out, except after a restart.
type Signature struct {
	Height    uint64               `json:"height"`
	Hash      ledger.Hash          `json:"hash"`
	Signature ledger.VoteSignature `json:"signature"`
	AtMs      int64                `json:"at_ms"` // Unix time
}

// SignedFile holds a line of JSON for each Signature.
func SignedFile(folder string) string { return filepath.Join(folder, "signed.jsonl") }

// ReadSigned returns every signature that the signer of a rig folder ever sent.
func ReadSigned(folder string) ([]Signature, error) {
	data, err := os.ReadFile(SignedFile(folder))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	var signatures []Signature
	// A line that is still being written belongs to a vote that has not left.
	for lines := bufio.NewScanner(bytes.NewReader(data[:bytes.LastIndexByte(data, '\n')+1])); lines.Scan(); {
		var s Signature
		if err := json.Unmarshal(lines.Bytes(), &s); err != nil {
			return nil, fmt.Errorf("%s: %w", SignedFile(folder), err)
		}
		signatures = append(signatures, s)
	}
	return signatures, nil
}

// A witness writes down each signature before it leaves the node. It uses the
// real file system, on which killing the process loses nothing.
type witness struct {
	peer.Network
	fail func(error)

	mu   sync.Mutex
	file *os.File
	last []byte // the frame of the last vote, which goes to many peers in a row
	seen ledger.Statement
}

var voteFrame = tenure.Encode(new(tenure.Vote))[0]

func (w *witness) Send(to ledger.Key, lane peer.Lane, frame []byte) {
	if len(frame) > 0 && frame[0] == voteFrame {
		if err := w.record(frame); err != nil {
			w.fail(err)
			return
		}
	}
	w.Network.Send(to, lane, frame)
}

func (w *witness) record(frame []byte) error {
	w.mu.Lock()
	defer w.mu.Unlock()
	if bytes.Equal(frame, w.last) {
		return nil
	}
	message, err := tenure.Decode(frame)
	if err != nil {
		return err
	}
	if vote := message.(*tenure.Vote); vote.Kind == ledger.KindSign && vote.Statement != w.seen {
		if err := json.NewEncoder(w.file).Encode(Signature{vote.Height, vote.Hash, vote.Signature, time.Now().UnixMilli()}); err != nil {
			return err
		}
		w.seen = vote.Statement
	}
	w.last = frame
	return nil
}

func (w *witness) Close() error { return errors.Join(w.Network.Close(), w.file.Close()) }
