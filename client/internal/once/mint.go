package once

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"strconv"
	"strings"
)

const mintDomain = "quillway/newref/v1"

// Mint returns the text of a new ref, such as qr1-5120-7-RANDOM-CHECKSUM. It carries a proven height and nonce, before
// which nobody could have known its random bytes. The checksum ties it to one account on one network.
func Mint(chainID, account [32]byte, at Checkpoint, random [16]byte) string {
	return withChecksum(chainID, account, fmt.Sprintf("qr1-%d-%d-%x-", at.Height, at.Nonce, random))
}

func withChecksum(chainID, account [32]byte, text string) string {
	sum := sha256.Sum256(slices.Concat([]byte(mintDomain), chainID[:], account[:], []byte(text)))
	return fmt.Sprintf("%s%x", text, sum[:8])
}

// MintedAt returns the checkpoint in a text that Mint gave for this account and network. Any other text is an ordinary name.
func MintedAt(chainID, account [32]byte, text string) (at Checkpoint, isMinted bool) {
	if !strings.HasPrefix(text, "qr1-") {
		return at, false
	}
	parts := strings.Split(text, "-")
	if len(parts) != 5 || text != withChecksum(chainID, account, strings.TrimSuffix(text, parts[4])) {
		return at, false
	}
	height, badHeight := strconv.ParseUint(parts[1], 10, 53)
	nonce, badNonce := strconv.ParseUint(parts[2], 10, 53)
	if badHeight != nil || badNonce != nil {
		return at, false
	}
	return Checkpoint{Height: height, Nonce: nonce}, true
}
