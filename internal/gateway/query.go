package gateway

import (
	"cmp"
	"net/url"
	"slices"
	"strconv"

	"github.com/danielgtaylor/huma/v2"
	"github.com/danielgtaylor/huma/v2/adapters/humago"

	"github.com/tallyport/quillway/client/api"
)

// mayBeEmpty are the parameters that say what a client has already, which at first is nothing.
var mayBeEmpty = []string{"cursor", "last_event_id", "known_signers", "known_settings"}

// parseQuery refuses a query that an operation would partly ignore. The reply would be the answer
// to another question, such as today's balance for ?height=10.
func parseQuery(op *huma.Operation, rawQuery string) (url.Values, *api.Problem) {
	if rawQuery == "" {
		return nil, nil
	}
	query, err := url.ParseQuery(rawQuery)
	if err != nil {
		return nil, malformed("the query: %.100v", err)
	}
	for name, values := range query {
		i := slices.IndexFunc(op.Parameters, func(p *huma.Param) bool { return p.In == "query" && p.Name == name })
		switch {
		case i < 0:
			return nil, malformed("this call has no parameter %.40q; /openapi.json lists those that it has", name)
		case len(values) > 1 && op.Parameters[i].Schema.Type != huma.TypeArray:
			return nil, malformed("give the parameter %q only once", name)
		case slices.Contains(values, "") && !slices.Contains(mayBeEmpty, name):
			return nil, malformed("the parameter %q is empty; give it a value, or leave it out", name)
		}
	}
	return query, nil
}

// requireKnownQuery applies parseQuery to every operation that huma serves.
func requireKnownQuery(ctx huma.Context, next func(huma.Context)) {
	r, w := humago.Unwrap(ctx)
	query, refusal := parseQuery(ctx.Operation(), r.URL.RawQuery)
	if refusal != nil {
		writeProblem(w, refusal)
		return
	}
	if err := requestOf(r.Context()).parseAllowStale(query); err != nil {
		writeProblem(w, problem(err))
		return
	}
	next(ctx)
}

// parseFlag reads a parameter that is false unless it is given.
func parseFlag(query url.Values, name string) (bool, error) {
	flag, err := strconv.ParseBool(cmp.Or(query.Get(name), "false"))
	if err != nil {
		return false, malformed("%s must be true or false", name)
	}
	return flag, nil
}
