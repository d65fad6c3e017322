package gateway

import (
	"errors"

	"github.com/tallyport/quillway/client/api"
	"github.com/tallyport/quillway/ledger"
)

type refInput struct {
	SeenParam
	KnownSignersParam
	Address string `path:"address" doc:"The sender: bech32m, or 64 hex digits."`
	Ref     string `path:"ref" doc:"In hex: the 16 bytes that the transfer has, and not the name that they were made from."`
}

// refReceipt gives a receipt whenever it has one, since that stays true. Only a gateway that is current says that there is none.
func (req *request) refReceipt(in *refInput) (reply api.Receipt, err error) {
	account, err := ledger.ParseAddress(in.Address)
	var ref ledger.Ref
	if err = errors.Join(err, ref.UnmarshalText([]byte(in.Ref))); err != nil {
		return reply, malformed("%v", err)
	}
	if _, err := req.bothChains(); err != nil {
		return reply, err
	}
	winner, err := req.history.FindRef(account, ref)
	if winner == nil && err == nil {
		if err = req.awaitAbsence(); err == nil {
			_, err = req.bothChains()
		}
		if err == nil {
			winner, err = req.history.FindRef(account, ref)
		}
	}
	if err != nil {
		return reply, err
	} else if winner == nil && req.now().view.Halted {
		return reply, errHalted
	} else if winner == nil {
		return reply, notFound("no confirmed transfer of this account has this ref; one may be pending, and only the receipt of a close proves that none will be paid")
	}
	s, _, err := req.shownBlock(winner.Place.Height())
	if err != nil {
		return reply, err
	}
	return req.prove(s, winner, in.KnownSigners)
}
