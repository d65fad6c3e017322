package explorer

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// What the pages do is tested in a browser, by internal/lab/browser.
func TestEveryFileIsServedUnderThePolicyAndNamesNoOtherHost(t *testing.T) {
	mux := http.NewServeMux()
	Mount(mux)
	get := func(path, tag string) *httptest.ResponseRecorder {
		request, reply := httptest.NewRequest(http.MethodGet, path, nil), httptest.NewRecorder()
		request.Header.Set("If-None-Match", tag)
		mux.ServeHTTP(reply, request)
		return reply
	}
	entries, err := assets.ReadDir("assets")
	require.NoError(t, err)
	require.NotEmpty(t, entries)
	for _, entry := range entries {
		path := "/explorer/" + entry.Name()
		if entry.Name() == "index.html" {
			path = "/"
		}
		reply := get(path, `"of an older release"`)
		require.Equal(t, http.StatusOK, reply.Code, path)
		require.NotEmpty(t, reply.Header().Get("Content-Type"), path)
		require.Contains(t, reply.Header().Get("Content-Security-Policy"), "default-src 'none'", path)
		require.NotContains(t, reply.Header().Get("Content-Security-Policy"), "unsafe", path)
		require.NotContains(t, strings.ReplaceAll(reply.Body.String(), "http://www.w3.org/", "a namespace"), "://", path)
		require.Equal(t, http.StatusNotModified, get(path, reply.Header().Get("ETag")).Code, path)
	}
	require.Equal(t, http.StatusNotFound, get("/v1/nothing", "").Code, "the API's own refusals must not be shadowed")
}
