package main

import (
	"go/ast"
	"go/parser"
	"go/token"
	"path/filepath"
	"strings"
)

// mentions has, for each name that a package's test files declare, the names that its declarations use. Types are
// ignored, so all methods of one name count as one. That errs towards running a test once more, and never less.
type mentions map[string]map[string]bool

func readMentions(dir string, files []string) (mentions, error) {
	m := mentions{}
	for _, name := range files {
		file, err := parser.ParseFile(token.NewFileSet(), filepath.Join(dir, name), nil, parser.SkipObjectResolution)
		if err != nil {
			return nil, err
		}
		for _, declaration := range file.Decls {
			switch d := declaration.(type) {
			case *ast.FuncDecl:
				m.add(d.Name.Name, d)
			case *ast.GenDecl:
				for _, spec := range d.Specs {
					if value, is := spec.(*ast.ValueSpec); is {
						for _, name := range value.Names {
							m.add(name.Name, value)
						}
					}
				}
			}
		}
	}
	return m, nil
}

// add notes a selector such as testing.Short both whole and by its parts.
func (m mentions) add(name string, declaration ast.Node) {
	if m[name] == nil {
		m[name] = map[string]bool{}
	}
	ast.Inspect(declaration, func(node ast.Node) bool {
		switch n := node.(type) {
		case *ast.Ident:
			m[name][n.Name] = true
		case *ast.SelectorExpr:
			if x, is := n.X.(*ast.Ident); is {
				m[name][x.Name+"."+n.Sel.Name] = true
			}
		}
		return true
	})
}

// reaches reports whether a test, or any helper that it calls, uses a name that begins with one of the prefixes.
func (m mentions) reaches(test string, prefixes []string) bool {
	seen := map[string]bool{test: true}
	for queue := []string{test}; len(queue) > 0; queue = queue[1:] {
		for name := range m[queue[0]] {
			for _, prefix := range prefixes {
				if strings.HasPrefix(name, prefix) {
					return true
				}
			}
			if !seen[name] {
				seen[name], queue = true, append(queue, name)
			}
		}
	}
	return false
}
