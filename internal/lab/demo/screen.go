package demo

import (
	"fmt"
	"io"
	"strings"
	"sync"
	"time"

	"github.com/tallyport/quillway/client/api"
)

// A style is an ANSI graphic rendition.
type style string

const (
	plain  style = "0"
	bold   style = "1"
	faint  style = "2"
	red    style = "31"
	green  style = "32"
	yellow style = "33"
	cyan   style = "36"
)

// A screen prints the story. On a terminal, it keeps a live line below it.
type screen struct {
	out   io.Writer
	live  bool
	began time.Time

	mu       sync.Mutex
	liveLine string
}

func newScreen(out io.Writer, live bool) *screen {
	return &screen{out: out, live: live, began: time.Now()}
}

func (s *screen) paint(look style, text string) string {
	if !s.live {
		return text
	}
	return "\x1b[" + string(look) + "m" + text + "\x1b[0m"
}

func (s *screen) title(format string, values ...any) {
	s.print("\n" + s.paint(bold, fmt.Sprintf(format, values...)) + "\n")
}

func (s *screen) note(format string, values ...any) {
	s.print("   " + s.paint(faint, fmt.Sprintf(format, values...)) + "\n")
}

func (s *screen) event(look style, word, format string, values ...any) {
	clock := s.paint(faint, fmt.Sprintf("%5.1fs", time.Since(s.began).Seconds()))
	s.print(fmt.Sprintf("  %s  %s  %s\n", clock, s.paint(look, fmt.Sprintf("%-9s", word)), fmt.Sprintf(format, values...)))
}

func (s *screen) setLiveLine(line string) {
	s.mu.Lock()
	s.liveLine = line
	s.mu.Unlock()
	s.print("")
}

func (s *screen) print(text string) {
	// The live line is cut off rather than wrapped, or it could not be erased.
	const eraseLine, noWrap, wrap = "\r\x1b[K", "\x1b[?7l", "\x1b[?7h"
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.live {
		text = eraseLine + text + noWrap + s.liveLine + wrap
	}
	fmt.Fprint(s.out, text)
}

// chainStrip draws the newest blocks as they turn from confirmed to anchored to final.
func (s *screen) chainStrip(status api.Status, producer string) string {
	const blocksShown = 40
	first := status.Height - min(status.Height, blocksShown)
	final, anchored := max(status.FinalHeight, first), max(status.AnchoredHeight, first)
	run := func(look style, mark string, from, to uint64) string {
		return s.paint(look, strings.Repeat(mark, int(to-min(from, to))))
	}
	return "  " + run(green, "█", first, final) + run(cyan, "▓", final, anchored) + run(yellow, "░", anchored, status.Height) +
		s.paint(faint, fmt.Sprintf(" block %d · base %d · %s ", status.Height, status.Base.Height, producer))
}

func gauge(depth uint64) string {
	filled := int(min(depth, finalDepth))
	return strings.Repeat("■", filled) + strings.Repeat("□", finalDepth-filled)
}
