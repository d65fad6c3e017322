package main

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
)

// tableName is where a package lists its mutants.
const tableName = "testdata/mutants.txt"

// A mutant is one planted bug.
type mutant struct {
	name     string
	dir      string   // of the package whose table lists it
	file     string   // within dir
	packages []string // whose tests must catch it, relative to dir
	run      string   // a pattern for those tests; empty for all the short ones
	old, new string

	id    string // its number in this run
	patch *patch
	twin  *twin // nil if it needs a build of its own
}

func (m *mutant) String() string { return filepath.Join(m.dir, m.file) + ": " + m.name }

// parseTable reads the mutants of the package in dir.
func parseTable(dir, text string) (mutants []*mutant, err error) {
	var section []string
	for i, line := range strings.Split(text, "\n") {
		trimmed := strings.TrimSpace(line)
		switch {
		case trimmed == "" || strings.HasPrefix(trimmed, "#"):
		case strings.HasPrefix(line, "["):
			section = strings.Fields(strings.Trim(trimmed, "[]"))
			if len(section) == 1 {
				section = append(section, ".")
			}
		case len(section) == 0:
			err = errors.New("a table starts with [FILE]")
		case strings.HasPrefix(line, trimmed):
			mutants = append(mutants, &mutant{name: trimmed, dir: dir, file: section[0], packages: section[1:]})
		case len(mutants) == 0:
			err = errors.New("a mutant starts with its name, which is not indented")
		default:
			key, value, _ := strings.Cut(trimmed, " ")
			err = mutants[len(mutants)-1].set(key, strings.TrimSpace(value))
		}
		if err != nil {
			return nil, fmt.Errorf("%s:%d: %w", filepath.Join(dir, tableName), i+1, err)
		}
	}
	return mutants, nil
}

func (m *mutant) set(key, value string) error {
	switch key {
	case "never":
		m.old, m.new = value, "(false && ("+value+"))"
	case "always":
		m.old, m.new = value, "(true || ("+value+"))"
	case "replace":
		m.old += value + "\n"
	case "with":
		m.new += value + "\n"
	case "run":
		m.run = value
	default:
		return fmt.Errorf("%q is none of never, always, replace, with and run", key)
	}
	return nil
}

// A patch replaces source[start:end] with text.
type patch struct {
	source, text string
	start, end   int
}

// apply returns source[from:to] with the change made.
func (p *patch) apply(from, to int) string {
	return p.source[from:p.start] + p.text + p.source[p.end:to]
}

// locate finds where in its file the bug goes.
func (m *mutant) locate() error {
	source, err := os.ReadFile(filepath.Join(m.dir, m.file))
	if err != nil {
		return err
	}
	pattern := regexp.MustCompile(strings.Join(strings.Fields(regexp.QuoteMeta(m.old)), `\s+`))
	found := pattern.FindAllIndex(source, -1)
	if len(found) != 1 {
		return fmt.Errorf("its text is in the file %d times, not once", len(found))
	}
	m.patch = &patch{source: string(source), text: strings.TrimSpace(m.new), start: found[0][0], end: found[0][1]}
	m.twin = twinOf(m, m.patch)
	return nil
}
