package notify

import (
	"encoding/json"
	"errors"
	"fmt"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tallyport/quillway/client"
	"github.com/tallyport/quillway/ledger"
)

// joinChain refuses a folder of another chain, unless that is the one to carry over from.
func (n *notifier) joinChain() error {
	genesis, was := n.Client.Genesis(), n.queue.state
	earlier, chainID := genesis.Settings.Additions().Earlier, genesis.ChainID()
	if was.ChainID == chainID {
		return nil
	}
	foreign := fmt.Sprintf("%s is of chain %s, not of %s", n.Dir, was.ChainID.Short(), chainID.Short())
	const otherwise = "choose another folder, with --from 1 if the addresses were handed out before"
	isNamed := earlier.ChainID != ledger.Hash{} // below rule version 4 a genesis does not say where its balances are from
	if isNamed && earlier.ChainID != was.ChainID {
		return fmt.Errorf("%s, which was founded from %s. If that was founded from the folder's, first carry the folder over with its genesis. Otherwise %s",
			foreign, earlier.ChainID.Short(), otherwise)
	}
	todo, isAhead := fmt.Sprintf("credit by hand its deposits from block %d on", was.Next.Height), isNamed && was.Next.Height > earlier.Height+1
	if isAhead {
		todo = fmt.Sprintf("take back all that you were told of its blocks %d to %d, which are lost (their webhooks that still wait are dropped)", earlier.Height+1, was.Next.Height-1)
	}
	todo = "treat each hold that was still open as refunded (its pocket's money has gone home, in no block), " + todo
	if n.CarryOver != was.ChainID.Short() {
		return fmt.Errorf("%s. If this network was founded from that one's last balances, %s, and give --carry-over %s. Otherwise %s", foreign, todo, was.ChainID.Short(), otherwise)
	}
	n.Log.Warn("the folder is carried over from chain " + was.ChainID.Short() + "; " + todo)
	if isAhead {
		if err := n.dropAbove(earlier.Height); err != nil {
			return err
		}
	}
	return n.queue.add(nil, state{ChainID: chainID, Next: client.BlockCursor{Height: 1}, From: was.From})
}

// dropAbove removes the webhooks of the folder's own chain above a height. Each line has those last, so it stays unbroken.
func (n *notifier) dropAbove(height uint64) error {
	var begun string // webhooks that are older were carried over from a still earlier chain
	var noted network
	if data, err := n.inbox().readFile(networkName); err == nil && json.Unmarshal(data, &noted) == nil && noted.Genesis != nil && noted.Genesis.ChainID() == n.queue.state.ChainID {
		begun = time.UnixMilli(int64(noted.Genesis.TimeMillis)).UTC().Format(ledger.TimeLayout)
	}
	batch := n.queue.db.NewBatch()
	err := n.queue.each(webhookPrefix, func(key, message []byte) {
		if heightIn(message) > height && string(dateIn(message)) >= begun {
			_ = batch.Delete(append([]byte{webhookPrefix}, key...), nil) // only an indexed batch can fail
			n.Log.Warn("a webhook of a lost block is dropped", "id", string(message[:idBytes]), "account", ledger.Key(key).Address(), "block", heightIn(message))
		}
	})
	if err == nil {
		err = batch.Commit(pebble.Sync)
	}
	return errors.Join(err, batch.Close())
}
