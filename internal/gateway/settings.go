package gateway

import (
	"github.com/tallyport/quillway/client/api"
	"github.com/tallyport/quillway/ledger"
)

type settingsInput struct {
	SeenParam
	Height uint64 `query:"height" minimum:"1" doc:"Give the settings in force at this height, in place of those of the next block."`
}

func (req *request) settings(in *settingsInput) (api.Settings, error) {
	height, err := req.heightOrNext(in.Height)
	if err != nil {
		return api.Settings{}, err
	}
	switches, err := req.switchesBelow(height)
	if err != nil {
		return api.Settings{}, err
	}
	settings, since := &req.config.Genesis.Settings, uint64(1)
	for _, block := range switches {
		if block.NextSettings != settings.Hash() {
			settings, since = block.Switch.Settings, block.Height+1
		}
	}
	return api.Settings{
		Hash: settings.Hash().String(), Height: height, SinceHeight: since,
		RuleVersion: settings.RuleVersion, MaxBlockBytes: settings.MaxBlockBytes, MinFee: settings.MinFee, Reserve: settings.Reserve,
		PromisedRate: settings.PromisedRate, NetworkAccount: ledger.NetworkAccount.String(),
		Standing: describeMembers(settings.Standing), Gateways: describeMembers(settings.Gateways), Switches: describeSwitches(switches),
	}, nil
}

// heightOrNext returns a height whose signers and settings are known. Zero asks for the next.
func (req *request) heightOrNext(height uint64) (uint64, error) {
	s, err := req.blocks()
	if err != nil {
		return 0, err
	}
	next := s.shownHeight() + 1
	switch {
	case height == 0:
		return next, nil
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

func describeSwitches(switches []ledger.Signed) []api.Switch {
	described := make([]api.Switch, len(switches))
	for i, block := range switches {
		described[i] = api.Switch{Height: block.Height, Epoch: block.Switch.Next.Epoch, Signed: raw(&block)}
	}
	return described
}
