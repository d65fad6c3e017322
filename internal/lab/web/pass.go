package web

import (
	"context"
	"crypto/ed25519"
	"net/http"
	"time"

	"github.com/tallyport/quillway/client/api"
	"github.com/tallyport/quillway/ledger"
)

type passKey struct{}

// WithPass has the lab's requests show a pass, as a private network needs. An empty one changes nothing.
func WithPass(ctx context.Context, pass string) context.Context {
	if pass == "" {
		return ctx
	}
	return context.WithValue(ctx, passKey{}, pass)
}

// AsFollower is WithPass for the follower that every private devnet lists, unless the context has a pass already.
func AsFollower(ctx context.Context, genesis *ledger.Genesis) context.Context {
	if !genesis.Settings.Private() || PassOf(ctx) != "" {
		return ctx
	}
	return WithPass(ctx, DevPass(genesis.ChainID(), ledger.DevKey(ledger.DevFollower)))
}

// DevPass is a wide pass for a plain key, which outlasts any run.
func DevPass(chainID ledger.Hash, key ed25519.PrivateKey) string {
	unsigned := ledger.Pass{Account: ledger.KeyOf(key), ExpiresMillis: uint64(time.Now().AddDate(1, 0, 0).UnixMilli()), Wide: true}
	pass, _ := unsigned.SignedBy(chainID, key) // the key is the account
	return pass.String()
}

// PassOf returns what WithPass was given, or nothing.
func PassOf(ctx context.Context) string {
	pass, _ := ctx.Value(passKey{}).(string)
	return pass
}

// ShowPass adds the pass of a request's context.
func ShowPass(request *http.Request) {
	if pass := PassOf(request.Context()); pass != "" {
		request.Header.Set(api.PassHeader, pass)
	}
}
