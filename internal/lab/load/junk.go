package load

import (
	"context"
	"io"
	"math/rand/v2"
	"strings"
	"time"

	"github.com/tallyport/quillway/client/api"
	"github.com/tallyport/quillway/internal/lab/history"
	"github.com/tallyport/quillway/internal/lab/wan"
	"github.com/tallyport/quillway/internal/sys/wait"
)

// The kinds of junk.
const (
	junkBadSignature = "bad_signature"
	junkWrongChain   = "wrong_chain"
	junkGarbage      = "garbage"
	junkOversized    = "oversized"
	junkUnfundable   = "unfundable"
	junkFutureNonce  = "future_nonce"
	junkSlow         = "slow_connection"
)

var (
	junkKinds = []string{junkBadSignature, junkWrongChain, junkGarbage, junkOversized, junkUnfundable, junkFutureNonce, junkSlow}
	// junkMix is what generated junk is drawn from, besides slow connections.
	junkMix = []string{junkBadSignature, junkBadSignature, junkWrongChain, junkGarbage, junkUnfundable, junkFutureNonce}

	oversizedBody = singleBody(strings.Repeat("ab", 128<<10))
)

const (
	// slowShare of generated junk opens a connection and sends a byte each
	// second, for at most slowSeconds.
	slowShare          = 0.01
	slowSeconds        = 60
	maxSlowConnections = 2000
)

// startJunk sends junk once, to the gateway named even if that has failed.
func (r *run) startJunk(ctx context.Context, o *op) {
	record, g, payload := r.newRecord(o), r.gateways[o.via%len(r.gateways)], o.payload
	room := r.openJunk
	if o.name == junkSlow {
		room = r.openSlow
	}
	if !room.take(1) {
		r.shed(record)
		return
	}
	r.extras.Go(func() {
		defer room.give(1)
		if record.Kind == junkSlow {
			addTry(record, r.dribble(ctx, g))
		} else {
			addTry(record, r.sendJunk(ctx, g, junkBody(record.Kind, payload)))
		}
		r.finish(record, r.nowUs())
	})
}

func (r *run) sendJunk(ctx context.Context, g *gateway, body []byte) history.Try {
	var result api.Result
	try := r.try(ctx, g, request{lane: laneJunk, path: "/v1/transfers", body: body}, &result)
	if try.Code == "" {
		try.Answer = answerOf(result)
	}
	return try
}

func junkBody(kind, payload string) []byte {
	switch {
	case kind == junkOversized:
		return oversizedBody
	case kind == junkGarbage && rand.IntN(2) == 0:
		return []byte(payload) // not even JSON
	}
	return singleBody(payload)
}

// dribble holds a connection with a request that never ends: half of the time
// in its headers, and otherwise in its body. The try is broken if the gateway
// hung up, and a timeout if it never did.
func (r *run) dribble(ctx context.Context, g *gateway) history.Try {
	try := history.Try{Via: g.index, SentUs: r.nowUs(), Answer: history.Answer{Code: history.CodeTimeout, Retry: true}}
	opening := "POST /v1/transfers HTTP/1.1\r\nHost: " + g.address + "\r\nContent-Type: application/json\r\nContent-Length: 400\r\n"
	opening += []string{"Padding: ", "\r\n"}[rand.IntN(2)]

	dialling, cancel := context.WithTimeout(ctx, answerTimeout)
	defer cancel()
	conn, err := wan.Dial(dialling, "tcp", g.address)
	if err == nil {
		defer conn.Close()
		_, err = io.WriteString(conn, opening)
	}
	for i := 0; err == nil && i < slowSeconds && wait.For(ctx, time.Second); i++ {
		_, err = io.WriteString(conn, " ")
	}
	if err != nil {
		try.Code = history.CodeBroken
	}
	try.AtUs = r.nowUs()
	return try
}
