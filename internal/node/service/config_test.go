package service

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/internal/finality"
	"github.com/tallyport/quillway/ledger"
)

func TestNoSettingIsDroppedForAnotherSpellingOfIt(t *testing.T) {
	for _, text := range []string{"data = 'a'\nData = 'b'", "[base]\nurl = 'a'\nURL = 'b'", "[[peers]]\naddress = 'a'\nAddress = 'b'"} {
		_, err := parseConfig([]byte(text), "")
		require.ErrorContains(t, err, "is there twice", text)
	}
}

func TestAConfigNamesATrustedBlock(t *testing.T) {
	config, _ := parseConfig([]byte("trusted_block = '812:"+ledger.Hash{7}.String()+"'"), "") // it lacks all else
	require.Equal(t, &finality.TrustedBlock{Height: 812, Hash: ledger.Hash{7}}, config.TrustedBlock)
	_, err := parseConfig([]byte("trusted_block = '812'"), "")
	require.ErrorContains(t, err, "its height, a colon and its hash")
}
