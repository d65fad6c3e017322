package gateway

import (
	"slices"

	"github.com/tallyport/quillway/client/api"
	"github.com/tallyport/quillway/internal/chain"
	"github.com/tallyport/quillway/ledger"
)

type settingsInput struct {
	SeenParam
	KnownSignersParam
	Proof  bool   `query:"proof" doc:"Add a proof of the header before height, which names the settings by their hash."`
	Height uint64 `query:"height" minimum:"1" doc:"Give the settings in force at this height, in place of those of the next block."`
}

func (req *request) settings(in *settingsInput) (reply api.Settings, err error) {
	height, err := req.heightOrNext(in.Height)
	if err != nil {
		return reply, err
	}
	settings, since, err := req.settingsAt(height)
	if err != nil {
		return reply, err
	}
	reply = api.Settings{
		Hash: settings.Hash().String(), Raw: raw(settings), Height: height, SinceHeight: since,
		RuleVersion: settings.RuleVersion, MaxBlockBytes: settings.MaxBlockBytes, MinFee: settings.MinFee, Reserve: settings.Reserve,
		BlockIntervalMs: uint64(settings.BlockInterval(req.chain.Tip().Genesis).Milliseconds()), SlackMs: uint64(settings.Slack().Milliseconds()),
		Currencies:   describeCurrencies(settings.CurrenciesOn(req.config.Genesis.Opening), settings.Openers()),
		PromisedRate: settings.PromisedRate, GatewayRates: settings.Rates(), NetworkAccount: ledger.NetworkAccount.String(),
		Standing: describeMembers(settings.Standing), Gateways: describeMembers(settings.Gateways), Keepers: describeMembers(settings.Keepers()),
		Copies: settings.Copies(), StandIns: settings.StandIns(),
	}
	if key := settings.Additions().Simulator; key != (ledger.Key{}) {
		reply.SimulatorKey = key.String()
	}
	reply.Private = settings.Private()
	for _, key := range settings.Additions().Privacy.Followers {
		reply.Followers = append(reply.Followers, key.String())
	}
	if in.Proof {
		reply.Proof, err = req.proveHeader(req.now(), height-1, in.KnownSigners)
	}
	return reply, err
}

// settingsAt returns the settings in force at a height, and the height since which they have been.
func (g *Gateway) settingsAt(height uint64) (*ledger.Settings, uint64, error) {
	for _, at := range slices.Backward(g.chain.Switches()) {
		if at >= height {
			continue
		}
		block, err := g.chain.Signed(at)
		if err != nil {
			return nil, 0, err
		}
		if block.NextSettings != block.Epoch.Settings {
			return block.Switch.Settings, at + 1, nil
		}
	}
	return &g.config.Genesis.Settings, 1, nil
}

// heightOrNext returns a height whose signers and settings are known. Zero asks for the next.
func (req *request) heightOrNext(height uint64) (uint64, error) {
	var err error
	if height == 0 {
		err = req.awaitPresent()
	} else if height-1 > req.chain.Tip().Height {
		err = req.awaitAbsence()
	}
	if err != nil {
		return 0, err
	}
	s, err := req.blocks()
	if err != nil {
		return 0, err
	}
	next := s.shownHeight() + 1
	switch {
	case height == 0:
		return next, req.mayShow(s, chain.MaxHeight)
	case height > next && s.view.Halted:
		return 0, errHalted
	case height > next:
		return 0, notFound("the signers and settings of block %d are not known yet; the next is %d", height, next)
	}
	return height, nil
}

func describeMembers(members ledger.Members) []api.Member {
	described := make([]api.Member, len(members))
	for i, m := range members {
		described[i] = api.Member{Name: m.Name, Key: m.Key.String(), Address: m.Address}
	}
	return described
}

// describeSwitches leaves out the bytes of the changes of signers up to a height.
func describeSwitches(switches []ledger.Signed, knownThrough uint64) []api.Switch {
	described := make([]api.Switch, len(switches))
	for i, block := range switches {
		described[i] = api.Switch{Height: block.Height, Epoch: block.Switch.Epoch, ChangesSigners: block.ChangesSigners()}
		if !block.ChangesSigners() || block.Height > knownThrough {
			described[i].Signed = raw(&block)
		}
	}
	return described
}
