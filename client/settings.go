package client

import (
	"cmp"
	"context"
	"encoding/hex"
	"errors"
	"fmt"

	"github.com/tallyport/quillway/client/api"
	"github.com/tallyport/quillway/client/internal/decision"
	"github.com/tallyport/quillway/ledger"
)

// Settings returns the network's settings, proven by their hash in a header that is as recent as that of Account.
func (c *Client) Settings(ctx context.Context) (*ledger.Settings, error) {
	settings, _, err := c.currentSettings(ctx)
	return settings, err
}

func (c *Client) currentSettings(ctx context.Context) (settings *ledger.Settings, header *ledger.Header, err error) {
	floor := c.prove(0)
	_, err = callChecking(ctx, c, c.proving(request{path: "/v1/settings?proof=true", goal: decision.Fetch, servesSurvey: c.Token() == ""}), func(reply *api.Settings, s stamp) (err error) {
		header, err = c.checkHeader(reply.Proof)
		if err != nil {
			return err
		}
		c.proveIfOld(ctx, header, s)
		age := c.checkCurrent(header, floor, s, c.oldestProof())
		if errors.Is(age, errOutdated) {
			return age
		}
		settings, err = c.checkSettings(reply, header.NextSettings)
		return cmp.Or(err, age)
	})
	if err != nil {
		return nil, nil, err
	}
	c.prove(header.Height)
	return settings, header, nil
}

// currencyOf returns an account's currency.
func currencyOf(settings *ledger.Settings, account ledger.Key) ledger.Currency {
	return *settings.Currencies().Of(account.Currency())
}

// settings returns those that follow a checked header.
func (c *Client) settings(ctx context.Context, after *ledger.Header) (*ledger.Settings, error) {
	return c.settingsAt(ctx, after.Height+1, after.NextSettings)
}

// settingsAt returns the settings of a height, whose hash a checked header has given. It asks without the
// read token, as every step of a payment does.
func (c *Client) settingsAt(ctx context.Context, height uint64, hash ledger.Hash) (settings *ledger.Settings, err error) {
	if founding := &c.config.Genesis.Settings; hash == founding.Hash() {
		return founding, nil
	}
	_, err = call(ctx, c, request{path: fmt.Sprintf("/v1/settings?height=%d", height), tokenless: true}, func(reply *api.Settings) (err error) {
		settings, err = c.checkSettings(reply, hash)
		return err
	})
	if IsNotFound(err) { // every gateway that answered is behind the header, which is no verdict
		return nil, fmt.Errorf("no gateway has the settings of block %d yet: %v", height, err) //nolint:errorlint // it must not pass for a refusal
	}
	return settings, err
}

func (c *Client) checkSettings(reply *api.Settings, hash ledger.Hash) (*ledger.Settings, error) {
	data, err := hex.DecodeString(reply.Raw)
	if err != nil {
		return nil, err
	}
	settings, err := ledger.ParseSettings(data, hash)
	if err != nil {
		return nil, err
	}
	return settings, c.verifier.CheckNextRules(settings)
}
