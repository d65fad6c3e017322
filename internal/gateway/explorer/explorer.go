// Package explorer serves the pages that show a network in a browser.
//
// The files under assets are sent as they are written: there is no build step, and nothing comes
// from another host. The pages know only the public API, so they show nothing that a wallet could
// not find out for itself. The content security policy allows no way to turn a string into markup,
// since memos and names are written by strangers.
//
// `go test ./internal/lab/browser` drives it in Chromium against a real devnet. The test finds the
// browser on PATH or in QUILLWAY_CHROMIUM, and without one says that it skipped. `make screenshot`
// takes the manual's picture again.
package explorer

import (
	"bytes"
	"crypto/sha256"
	"embed"
	"fmt"
	"net/http"
	"path"
	"time"
)

//go:embed assets
var assets embed.FS

// Anyone can write a memo, and a signer chooses its own name. The pages treat both as text, and
// should one ever slip, this makes the browser refuse to turn any string into markup or script.
const policy = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self'; " +
	"base-uri 'none'; form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'; trusted-types 'none'"

// Browsers refuse a module of the wrong type, so this is not left to the machine's own table.
var mediaTypes = map[string]string{
	".html": "text/html; charset=utf-8",
	".css":  "text/css; charset=utf-8",
	".js":   "text/javascript; charset=utf-8",
	".svg":  "image/svg+xml",
}

// Mount serves the explorer at /, and its files under /explorer/.
func Mount(mux *http.ServeMux) {
	mux.Handle("GET /{$}", file("index.html"))
	entries, _ := assets.ReadDir("assets") // the compiler has checked that it exists
	for _, entry := range entries {
		if name := entry.Name(); name != "index.html" {
			mux.Handle("GET /explorer/"+name, file(name))
		}
	}
}

func file(name string) http.HandlerFunc {
	content, _ := assets.ReadFile("assets/" + name)
	tag := fmt.Sprintf(`"%.12x"`, sha256.Sum256(content))
	return func(w http.ResponseWriter, r *http.Request) {
		header := w.Header()
		header.Set("Content-Type", mediaTypes[path.Ext(name)])
		header.Set("Content-Security-Policy", policy)
		header.Set("X-Content-Type-Options", "nosniff")
		header.Set("Referrer-Policy", "no-referrer")
		header.Set("Cache-Control", "no-cache") // so that an upgrade never mixes old and new modules
		header.Set("ETag", tag)
		http.ServeContent(w, r, name, time.Time{}, bytes.NewReader(content))
	}
}
