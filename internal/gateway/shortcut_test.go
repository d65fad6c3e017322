package gateway

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/client/api"
)

func TestTheShortcutForBalancesAnswersAsTheRouteDoes(t *testing.T) {
	t.Parallel()
	const accountPrefix = "/v1/accounts/"
	s := newWorld(t).open()
	s.seal(s.pay(0, 1, 0))
	s.eventually(func() bool { return s.now().tip.Height == 1 })
	short := s.over(true)
	compare := func(rest string, seen ...string) string {
		want := s.get(accountPrefix+rest+"?allow_stale=true", seen...) // which always takes a slot
		want.header.Del("Date")
		for _, got := range []answer{s.get(accountPrefix+rest, seen...), short.get(accountPrefix+rest, seen...)} {
			require.NotEmpty(t, got.header.Get("Date"))
			got.header.Del("Date")
			require.Equal(t, want.header, got.header, rest)
			require.Equal(t, string(want.body), string(got.body), rest)
		}
		return want.Code
	}
	account := key(0).String()
	for _, rest := range []string{account, key(1).Address(), key(1000).String()} {
		require.Empty(t, compare(rest))
	}
	require.Empty(t, compare(account, s.now().token.String()))
	require.Equal(t, api.CodeMalformed, compare("qw1"))
	require.Equal(t, api.CodeMalformed, compare(account, "no token"))
	require.Equal(t, api.CodeBehind, compare(account, token{height: 2}.String()))
}
