package drill

import (
	"context"
	"fmt"
	"slices"

	"github.com/tallyport/quillway/client/api"
	"github.com/tallyport/quillway/internal/base"
	"github.com/tallyport/quillway/internal/lab/web"
	"github.com/tallyport/quillway/ledger"
)

// requireOnlyThePast checks a gateway that no quorum can vouch for. It must refuse to speak of the present, unless it is
// asked for an old answer, and must still serve its blocks to a client with a token. A new client gets no status that may have
// risen elsewhere. Before marks, it can have risen only if the gateway is cut off, and past a token only if the gateway has also
// fallen behind the base chain. With marks, a token stops counting only at a gateway that is cut off and sees a later block's anchor.
func (r *Run) requireOnlyThePast(gateway string) {
	ctx, cancel := context.WithTimeout(r.ctx, waitTimeout)
	defer cancel()
	var shown struct {
		Height uint64
		Status string
		CutOff bool `json:"cut_off"`
		Base   struct{ Hash string }
	}
	for _, path := range []string{"/v1/accounts/" + ledger.KeyOf(ledger.DevKey(0)).String(), "/v1/status"} {
		r.Must(web.Call(ctx, gateway+path+"?allow_stale=true", nil, &shown))
		for _, token := range [][]string{nil, {fmt.Sprintf("%016x-", shown.Height)}} {
			_, err := web.Fetch(ctx, gateway+path, nil, token...)
			r.Require(web.IsBehind(err), "%s%s with the token %q was not refused as behind, though no quorum vouches for it: %v", gateway, path, token, err)
		}
	}
	block, wasCutOff := fmt.Sprint(gateway, "/v1/blocks/", shown.Height), shown.CutOff
	r.Must(web.Call(ctx, block+"?allow_stale=true", nil, &shown))
	_, err := web.Fetch(ctx, block, nil, fmt.Sprintf("%016x-", shown.Height))
	if r.Net.Genesis.Settings.Has(ledger.SignedStatus) {
		r.Require(err == nil || web.IsBehind(err) && wasCutOff && r.hasAnchorAbove(ctx, shown.Height), "%s was refused with a token, though no anchor shows its status to have risen: %v", block, err)
		_, err = web.Fetch(ctx, block, nil)
		r.Require(web.IsBehind(err) || shown.Status == api.Final, "%s was not refused to a new client, though no quorum vouches for its status: %v", block, err)
		return
	}
	if err != nil {
		r.Must(web.Call(ctx, gateway+"/v1/status?allow_stale=true", nil, &shown))
		baseTip, tipErr := r.Net.BaseTip(ctx)
		r.Must(tipErr)
		r.Require(web.IsBehind(err) && shown.CutOff && shown.Base.Hash != baseTip.String(), "%s was refused with a token, though its status cannot have risen: %v", block, err)
	}
	_, err = web.Fetch(ctx, block, nil)
	r.Must(web.Call(ctx, gateway+"/v1/status?allow_stale=true", nil, &shown))
	r.Require(err == nil || web.IsBehind(err) && (wasCutOff || shown.CutOff), "%s was refused, though its gateway is not cut off: %v", block, err)
}

// hasAnchorAbove asks the base chain itself.
func (r *Run) hasAnchorAbove(ctx context.Context, height uint64) bool {
	source, block := r.Net.BaseClient("lab"), base.Origin(r.Net.Genesis)
	tip, _, err := source.Tip(ctx, ledger.Hash{})
	r.Must(err)
	for block.Height < tip {
		hash, err := source.HashAt(ctx, block.Height+1)
		r.Must(err)
		raw, err := source.Block(ctx, hash)
		r.Must(err)
		block, err = base.Parse(r.Net.Genesis, raw, []*base.Block{block}) // other ancestors bear only on its ranking and date
		r.Must(err)
		if slices.ContainsFunc(block.Anchors, func(a base.Anchor) bool { return a.Height > height }) {
			return true
		}
	}
	return false
}
