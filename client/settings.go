package client

import (
	"context"
	"errors"

	"github.com/tallyport/quillway/client/api"
	"github.com/tallyport/quillway/ledger"
)

// Settings returns the network's settings, proven by the switch blocks that lead to them from the
// genesis. A gateway can leave out the newest, unless this client has been shown them.
func (c *Client) Settings(ctx context.Context) (*ledger.Settings, error) { return c.settings(ctx, nil) }

// settings is Settings for a wallet. Given a checked header, it refuses settings older than that header,
// and asks without the read token, as every step of a payment does.
func (c *Client) settings(ctx context.Context, since *ledger.Header) (settings *ledger.Settings, err error) {
	_, err = call(ctx, c, request{path: "/v1/settings", paying: since != nil}, func(reply *api.Settings) error {
		_, switches, err := c.followSwitches(reply.Switches)
		if err != nil {
			return err
		}
		var changedAt uint64
		settings = &c.config.Genesis.Settings
		for _, block := range switches {
			settings, changedAt = block.Switch.Settings, block.Height
		}
		if since != nil && changedAt <= since.Height && settings.Hash() != since.NextSettings {
			return errors.New("its settings are out of date")
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	return settings, nil
}

// followSwitches checks the switch blocks of a reply, and returns the signer set that they lead to.
func (c *Client) followSwitches(described []api.Switch) (*ledger.SignerSet, []ledger.Signed, error) {
	var raw []string
	for _, block := range described {
		raw = append(raw, block.Signed)
	}
	switches, err := ledger.ParseSwitches(raw)
	if err != nil {
		return nil, nil, err
	}
	for _, block := range switches {
		if block.Switch == nil {
			return nil, nil, errors.New("one of its switch blocks carries no switch")
		}
	}
	set, err := c.verifier.Signers(switches)
	return set, switches, err
}
