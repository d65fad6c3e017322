package once

import (
	"bytes"
	"crypto/hmac"
	"crypto/sha256"
	"fmt"
	"regexp"
	"slices"
	"strconv"
)

const (
	mintDomain    = "quillway/newref/v1"
	mintKeyDomain = "quillway/newref-key/v1"
)

// The groups are: the text before the checksum, the text before the MAC, the height, the nonce, the MAC and the checksum.
var mintedForm = regexp.MustCompile(`^((qr1-([0-9]+)-([0-9]+)-[0-9a-f]{32}-)([0-9a-f]{32})-)([0-9a-f]{16})$`)

// A MintKey authenticates the checkpoints in one account's texts. A wallet counts the account's transfers from such a
// checkpoint, so a nonce that is too high would let a gateway hide the transfer that has paid the ref.
type MintKey [32]byte

// MintKeyMessage is what an account's keys sign to get its MintKey. The signatures are as secret as that key.
func MintKeyMessage(chainID, account [32]byte) []byte {
	return slices.Concat([]byte(mintKeyDomain), chainID[:], account[:])
}

// NewMintKey takes signatures of MintKeyMessage, in any order, by as many keys as the account needs.
func NewMintKey(signatures [][]byte) MintKey {
	return sha256.Sum256(slices.Concat(slices.SortedFunc(slices.Values(signatures), bytes.Compare)...))
}

func (k MintKey) mac(text string) string {
	mac := hmac.New(sha256.New, k[:])
	mac.Write([]byte(text))
	return fmt.Sprintf("%x", mac.Sum(nil)[:16])
}

func checksum(chainID, account [32]byte, text string) string {
	sum := sha256.Sum256(slices.Concat([]byte(mintDomain), chainID[:], account[:], []byte(text)))
	return fmt.Sprintf("%x", sum[:8])
}

// Mint returns the text of a new ref, such as qr1-5120-7-RANDOM-MAC-CHECKSUM. It carries a proven height and nonce, before
// which nobody could have known its random bytes.
func Mint(chainID, account [32]byte, key MintKey, at Checkpoint, random [16]byte) string {
	text := fmt.Sprintf("qr1-%d-%d-%x-", at.Height, at.Nonce, random)
	text += key.mac(text) + "-"
	return text + checksum(chainID, account, text)
}

// LooksMinted reports whether a text has Mint's form, for this account and network. Anybody can write such a text. But every
// wallet agrees on the answer, whatever keys it has, so none pays with a tag a ref that another takes for minted.
func LooksMinted(chainID, account [32]byte, text string) bool {
	parts := mintedForm.FindStringSubmatch(text)
	return parts != nil && parts[6] == checksum(chainID, account, parts[1])
}

// MintedAt returns the checkpoint in a text that Mint gave under this key. Any other text is an ordinary name.
func MintedAt(chainID, account [32]byte, key MintKey, text string) (at Checkpoint, isMinted bool) {
	if !LooksMinted(chainID, account, text) {
		return at, false
	}
	parts := mintedForm.FindStringSubmatch(text)
	height, badHeight := strconv.ParseUint(parts[3], 10, 53)
	nonce, badNonce := strconv.ParseUint(parts[4], 10, 53)
	if badHeight != nil || badNonce != nil || !hmac.Equal([]byte(parts[5]), []byte(key.mac(parts[2]))) {
		return at, false
	}
	return Checkpoint{Height: height, Nonce: nonce}, true
}
