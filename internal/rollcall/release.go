package rollcall

import (
	"context"

	"github.com/tallyport/quillway/internal/frames"
	"github.com/tallyport/quillway/ledger"
	"github.com/tallyport/quillway/ledger/codec"
)

// CallRelease and its reply must never change: releases that share nothing else compare themselves by them.
const CallRelease = frames.CallRelease

const maxVersionBytes = 128

// Release is what a node says of its software, and how far it has got with it. Nothing proves it.
type Release struct {
	NewestRules uint32 `json:"newest_rule_version"`
	Height      uint64 `json:"height"`
	Version     string `json:"version"`
}

// NewRelease cuts a version that is too long to send.
func NewRelease(version string, newestRules uint32, height uint64) Release {
	return Release{NewestRules: newestRules, Height: height, Version: version[:min(len(version), maxVersionBytes)]}
}

// Code implements codec.Value.
func (r *Release) Code(c *codec.Codec) {
	c.U32(&r.NewestRules)
	c.U64(&r.Height)
	c.String(&r.Version, maxVersionBytes)
}

// A Caller is the part of peer.Network that asks a question.
type Caller interface {
	Call(ctx context.Context, to ledger.Key, request []byte, maxReplyBytes int) ([]byte, error)
}

// AskRelease asks a peer for its Release.
func AskRelease(ctx context.Context, network Caller, key ledger.Key) (release Release, err error) {
	reply, err := network.Call(ctx, key, []byte{CallRelease}, maxReportBytes)
	if err != nil {
		return release, err
	}
	err = codec.Decode(reply, &release)
	return release, err
}
