// Package browser drives the machine's own Chromium, to test the explorer and to take its picture.
// It never downloads one.
package browser

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"

	"github.com/go-rod/rod"
	"github.com/go-rod/rod/lib/launcher"
	"github.com/go-rod/rod/lib/launcher/flags"
	"github.com/go-rod/rod/lib/proto"
)

// ErrMissing says that no browser was named, and none is on PATH.
var ErrMissing = errors.New("there is no Chromium on PATH; install it, or name one in QUILLWAY_CHROMIUM")

// Find returns the path of Chromium. One that is named but absent is an error other than ErrMissing,
// so that whoever names one is never let off with a skipped test.
func Find() (string, error) {
	if named := os.Getenv("QUILLWAY_CHROMIUM"); named != "" {
		return exec.LookPath(named)
	}
	for _, name := range []string{"chromium", "chromium-browser", "google-chrome"} {
		if path, err := exec.LookPath(name); err == nil {
			return path, nil
		}
	}
	return "", ErrMissing
}

// Open starts a headless Chromium with an empty profile, and returns its one page. The page is of
// no use once ctx ends, but only stop ends the browser.
func Open(ctx context.Context, program string) (page *rod.Page, stop func(), err error) {
	// Chromium cannot start its sandbox as root. Leakless would unpack a program and run it.
	chromium := launcher.New().Bin(program).Leakless(false).NoSandbox(os.Geteuid() == 0)
	for _, flag := range []flags.Flag{"disable-gpu", "disable-quic", "disable-background-networking", "disable-component-update", "disable-sync", "hide-scrollbars"} {
		chromium.Set(flag)
	}
	address, err := chromium.Launch()
	if err != nil {
		return nil, nil, fmt.Errorf("starting %s: %w", program, err)
	}
	stop = func() {
		chromium.Kill()
		chromium.Cleanup()
	}
	remote := rod.New().Context(ctx).NoDefaultDevice().ControlURL(address)
	err = remote.Connect()
	if err == nil {
		page, err = remote.Page(proto.TargetCreateTarget{})
	}
	if err != nil {
		stop()
		return nil, nil, err
	}
	return page, stop, nil
}

// A Screen is what a page is shown on.
type Screen struct {
	Width, Height int     // in CSS pixels
	Scale         float64 // device pixels to each; 0 means 1
	Phone, Dark   bool
}

// Show puts a page on the screen.
func (s Screen) Show(page *rod.Page) error {
	scheme := &proto.EmulationMediaFeature{Name: "prefers-color-scheme", Value: "light"}
	if s.Dark {
		scheme.Value = "dark"
	}
	return errors.Join(
		proto.EmulationSetEmulatedMedia{Features: []*proto.EmulationMediaFeature{scheme}}.Call(page),
		page.SetViewport(&proto.EmulationSetDeviceMetricsOverride{
			Width: s.Width, Height: s.Height, DeviceScaleFactor: cmp.Or(s.Scale, 1), Mobile: s.Phone,
		}))
}
