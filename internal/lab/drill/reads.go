package drill

import (
	"context"
	"errors"
	"fmt"

	"github.com/tallyport/quillway/client/api"
	"github.com/tallyport/quillway/internal/lab/web"
	"github.com/tallyport/quillway/ledger"
)

// requireOnlyThePast checks a gateway that no quorum can vouch for. It must refuse to speak of the present, unless it is
// asked for an old answer, and must still serve its blocks.
func (r *Run) requireOnlyThePast(gateway string) {
	ctx, cancel := context.WithTimeout(r.ctx, waitTimeout)
	defer cancel()
	var shown struct{ Height uint64 }
	for _, path := range []string{"/v1/accounts/" + ledger.KeyOf(ledger.DevKey(0)).String(), "/v1/status"} {
		err := web.Call(ctx, gateway+path, nil, &shown)
		refusal, refused := errors.AsType[*api.Problem](err)
		r.Require(refused && refusal.Code == api.CodeBehind, "%s%s was not refused as behind, though no quorum vouches for it: %v", gateway, path, err)
		r.Must(web.Call(ctx, gateway+path+"?allow_stale=true", nil, &shown))
	}
	r.Must(web.Call(ctx, fmt.Sprint(gateway, "/v1/blocks/", shown.Height), nil, &shown))
}
