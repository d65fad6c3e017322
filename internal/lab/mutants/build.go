package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"go/ast"
	"go/parser"
	"go/token"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
)

// chooser is the environment variable that turns on one of a shared build's bugs, by its id.
const chooser = "QUILLWAY_MUTANT"

// An overlay gives the text to compile in place of each of a package's files.
type overlay map[string]string

// A twin is a copy of a function with a bug in it, and the statement that diverts calls there.
type twin struct {
	copy, divert string
	bodyAt       int // where the statement goes in the original
	pkg          string
}

// twinOf returns nil if the bug is not inside one function whose arguments can be passed on by name.
func twinOf(m *mutant, p *patch) *twin {
	files := token.NewFileSet()
	file, err := parser.ParseFile(files, m.file, p.source, parser.SkipObjectResolution)
	if err != nil {
		return nil
	}
	if _, err := parser.ParseFile(token.NewFileSet(), m.file, p.apply(0, len(p.source)), parser.SkipObjectResolution); err != nil {
		return nil
	}
	at := files.File(file.Pos()).Offset
	for _, declaration := range file.Decls {
		f, is := declaration.(*ast.FuncDecl)
		if !is || f.Body == nil || p.start <= at(f.Body.Lbrace) || p.end > at(f.End()) {
			continue
		}
		suffix := "Mutant" + m.id
		call, ok := callOf(f, suffix)
		if !ok {
			return nil
		}
		if f.Type.Results == nil {
			call += "; return"
		} else {
			call = "return " + call
		}
		return &twin{
			copy:   p.source[at(f.Pos()):at(f.Name.End())] + suffix + p.apply(at(f.Name.End()), at(f.End())),
			divert: fmt.Sprintf("if chosenMutant == %q { %s };", m.id, call),
			bodyAt: at(f.Body.Lbrace) + 1,
			pkg:    file.Name.Name,
		}
	}
	return nil
}

// callOf writes a call that passes all that f was given to its twin.
func callOf(f *ast.FuncDecl, suffix string) (call string, ok bool) {
	ok = true
	names := func(list *ast.FieldList) string {
		var all []string
		for _, field := range list.List {
			ok = ok && len(field.Names) > 0
			for _, name := range field.Names {
				all, ok = append(all, name.Name), ok && name.Name != "_"
			}
			if _, variadic := field.Type.(*ast.Ellipsis); variadic && ok {
				all[len(all)-1] += "..."
			}
		}
		return strings.Join(all, ", ")
	}
	call = f.Name.Name + suffix
	if f.Recv != nil {
		call = names(f.Recv) + "." + call
	}
	if f.Type.TypeParams != nil {
		call += "[" + names(f.Type.TypeParams) + "]"
	}
	call += "(" + names(f.Type.Params) + ")"
	return call, ok
}

// together plants every mutant's twin in one package. Lines keep their numbers.
func together(mutants []*mutant) overlay {
	mutants = slices.SortedFunc(slices.Values(mutants), func(a, b *mutant) int { return b.twin.bodyAt - a.twin.bodyAt })
	files := overlay{}
	for _, m := range mutants {
		text, begun := files[m.file]
		if !begun {
			text = m.patch.source
		}
		files[m.file] = text[:m.twin.bodyAt] + m.twin.divert + text[m.twin.bodyAt:] + "\n" + m.twin.copy + "\n"
		files[filepath.Join(filepath.Dir(m.file), "chosen_mutant.go")] = fmt.Sprintf("package %s\nimport \"os\"\nvar chosenMutant = os.Getenv(%q)\n", m.twin.pkg, chooser)
	}
	return files
}

// build compiles the tests of pkg, with files laid over those in dir. It returns the program, which is in a new
// folder under scratch.
func build(ctx context.Context, scratch, dir, pkg string, files overlay) (program string, err error) {
	folder, err := os.MkdirTemp(scratch, "")
	if err != nil {
		return "", err
	}
	replace := map[string]string{}
	for name, text := range files {
		replace[name] = filepath.Join(folder, fmt.Sprint(len(replace), ".go"))
		err = errors.Join(err, os.WriteFile(replace[name], []byte(text), 0o600))
	}
	program, list := filepath.Join(folder, "test"), filepath.Join(folder, "overlay.json")
	mapping, jsonErr := json.Marshal(map[string]any{"Replace": replace})
	if err := errors.Join(err, jsonErr, os.WriteFile(list, mapping, 0o600)); err != nil {
		return "", err
	}
	// Leaving out debugging symbols halves the time to link.
	command := exec.CommandContext(ctx, "go", "test", "-c", "-o", program, "-vet=off", "-ldflags=-s -w", "-overlay", list, pkg)
	command.Dir = dir
	if output, err := command.CombinedOutput(); err != nil {
		return "", fmt.Errorf("it did not compile:\n%s", output)
	}
	return program, nil
}
