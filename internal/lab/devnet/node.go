package devnet

import (
	"context"
	"encoding/json"
	"io"
	"net/http"
	"net/http/pprof"
	"os"
	"path/filepath"
	"syscall"

	"github.com/tallyport/quillway/internal/lab/fault"
	"github.com/tallyport/quillway/internal/lab/rig"
	"github.com/tallyport/quillway/internal/node/service"
)

// RunNode plays one node of a layout, in a rig, until ctx ends. A supervised
// one, which Start runs, dies when its standard input ends.
func RunNode(ctx context.Context, release service.Release, configPath string, supervised bool) error {
	config, err := service.LoadConfig(configPath)
	if err != nil {
		return err
	}
	nodeDir, err := filepath.Abs(filepath.Dir(configPath))
	if err != nil {
		return err
	}
	dir, name := filepath.Split(nodeDir)
	var extra http.Handler
	if supervised {
		extra = explorerControls(dir)
		go func() {
			_, _ = io.Copy(io.Discard, os.Stdin)
			_ = syscall.Kill(os.Getpid(), syscall.SIGKILL)
		}()
	}
	return rig.Run(ctx, release, config, RigFolder(dir, name), extra)
}

// explorerControls lets a devnet's explorer set off the two faults that it can
// show. Only a devnet on loopback has them, and only for its own pages.
func explorerControls(dir string) http.Handler {
	mux := http.NewServeMux()
	for route, spec := range map[string]fault.Spec{
		"reorg":   {Kind: "reorg", Depth: 3},
		"silence": {Kind: "silence_producer", ForMs: 10_000},
	} {
		mux.HandleFunc("POST /v1/devnet/"+route, func(w http.ResponseWriter, r *http.Request) {
			report, err := fault.Inject(r.Context(), dir, spec)
			if err != nil {
				w.Header().Set("Content-Type", "application/problem+json")
				w.WriteHeader(http.StatusConflict)
				_ = json.NewEncoder(w).Encode(map[string]any{"status": http.StatusConflict, "detail": err.Error(), "retry": true})
				return
			}
			w.Header().Set("Content-Type", "application/json")
			_ = json.NewEncoder(w).Encode(report) // only the client can be at fault
		})
	}
	mux.HandleFunc("GET /v1/devnet/profile", pprof.Profile) // a devnet's gateway has no admin address
	mux.Handle("GET /v1/devnet/heap", pprof.Handler("heap"))
	return http.NewCrossOriginProtection().Handler(mux)
}
