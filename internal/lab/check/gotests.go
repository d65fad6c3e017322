package main

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"
)

// A goPackage is one that has tests. Its fields are those of `go list`.
type goPackage struct {
	Dir, ImportPath                    string
	Module                             struct{ Path string }
	GoFiles, TestGoFiles, XTestGoFiles []string
	Imports                            []string
}

func (p *goPackage) folder() string { return strings.TrimPrefix(p.ImportPath, p.Module.Path+"/") }

// A goTest is a top-level test, or some of its subtests.
type goTest struct {
	pkg           *goPackage
	program, name string
	subtest       string   // if only that one
	except        []string // subtests
	heedsShort    bool     // with -short it may skip, or do less
	startsDevnet  bool
}

func (t goTest) String() string { return t.pkg.folder() + " " + path.Join(t.name, t.subtest) }

func (t goTest) job(short bool, env ...string) *job {
	run := "^" + t.name + "$"
	command := []string{t.program, "-test.v", "-test.paniconexit0", "-test.timeout=45m", fmt.Sprint("-test.short=", short)}
	if t.subtest != "" {
		run += "/^" + regexp.QuoteMeta(t.subtest) + "$"
	} else if len(t.except) > 0 {
		quoted := make([]string, len(t.except))
		for i, subtest := range t.except {
			quoted[i] = regexp.QuoteMeta(subtest)
		}
		command = append(command, "-test.skip="+run+"/^("+strings.Join(quoted, "|")+")$")
	}
	return &job{
		name: t.String(), group: t.pkg.ImportPath, dir: t.pkg.Dir, command: append(command, "-test.run="+run), env: env,
		short: short, isSubtest: t.subtest != "", isRemainder: len(t.except) > 0,
	}
}

// split gives each of the subtests a goTest of its own. One more has all the others, so none can be missed.
func (t goTest) split(subtests []string) []goTest {
	var parts []goTest
	for _, subtest := range subtests {
		part := t
		part.subtest = subtest
		parts = append(parts, part)
	}
	t.except = subtests
	return append(parts, t)
}

func output(ctx context.Context, dir, program string, arguments ...string) ([]byte, error) {
	var complaints bytes.Buffer
	command := exec.CommandContext(ctx, program, arguments...)
	command.Dir, command.Stderr = dir, &complaints
	command.Env = append(command.Environ(), "GOGC=400") // the compiler then takes a seventh less time
	printed, err := command.Output()
	if err != nil {
		return nil, fmt.Errorf("%s %.60s: %w\n%s%s", program, strings.Join(arguments, " "), err, printed, &complaints)
	}
	return printed, nil
}

// listPackages returns the module's packages that have tests, and the names by which a test can learn of -short.
func listPackages(ctx context.Context, dir string, flags []string) (tested []*goPackage, waysToShort []string, err error) {
	listing, err := output(ctx, dir, "go", slices.Concat([]string{"list", "-json=Dir,ImportPath,Module,GoFiles,TestGoFiles,XTestGoFiles,Imports"}, flags, []string{"./..."})...)
	if err != nil {
		return nil, nil, err
	}
	waysToShort = []string{"testing.Short"}
	for decoder := json.NewDecoder(bytes.NewReader(listing)); decoder.More(); {
		p := new(goPackage)
		if err := decoder.Decode(p); err != nil {
			return nil, nil, err
		}
		if len(p.TestGoFiles)+len(p.XTestGoFiles) > 0 {
			tested = append(tested, p)
		}
		if slices.Contains(p.Imports, "testing") && slices.ContainsFunc(p.GoFiles, func(file string) bool {
			text, err := os.ReadFile(filepath.Join(p.Dir, file))
			return err != nil || bytes.Contains(text, []byte("testing.Short"))
		}) {
			waysToShort = append(waysToShort, path.Base(p.ImportPath)+".")
		}
	}
	return tested, waysToShort, nil
}

// compile puts each package's test program under a folder, and returns their paths.
func compile(ctx context.Context, packages []*goPackage, folder string, flags []string) (map[*goPackage]string, error) {
	// One go command cannot write two programs of one name, as internal/peer/fair and internal/gateway/front/fair have.
	var rounds [][]string
	programs, namesakes := map[*goPackage]string{}, map[string]int{}
	for _, p := range packages {
		name := path.Base(p.ImportPath)
		round := namesakes[name]
		namesakes[name]++
		if round == len(rounds) {
			rounds = append(rounds, nil)
		}
		rounds[round] = append(rounds[round], p.ImportPath)
		programs[p] = filepath.Join(folder, fmt.Sprint(round), name+".test")
	}
	for round, paths := range rounds {
		// `make lint` vets. Leaving out debugging symbols halves the time to link.
		arguments := []string{"test", "-c", "-vet=off", "-ldflags=-s -w", "-o", fmt.Sprintf("%s/%d/", folder, round)}
		if _, err := output(ctx, packages[0].Dir, "go", slices.Concat(arguments, flags, paths)...); err != nil {
			return nil, err
		}
	}
	return programs, nil
}

// goTests compiles the wanted packages of the module in dir, and returns all their tests.
func goTests(ctx context.Context, dir, folder string, wanted func(*goPackage) bool, flags ...string) ([]goTest, error) {
	packages, waysToShort, err := listPackages(ctx, dir, flags)
	if err != nil {
		return nil, err
	}
	packages = slices.DeleteFunc(packages, func(p *goPackage) bool { return !wanted(p) })
	programs, err := compile(ctx, packages, folder, flags)
	if err != nil {
		return nil, err
	}
	tests := make([][]goTest, len(packages))
	var group errgroup.Group
	group.SetLimit(threads)
	for i, p := range packages {
		group.Go(func() (err error) {
			tests[i], err = listTests(ctx, p, programs[p], waysToShort)
			return err
		})
	}
	err = group.Wait()
	return slices.Concat(tests...), err
}

var testName = regexp.MustCompile(`(?m)^(Test|Fuzz|Example)\S*$`)

func listTests(ctx context.Context, p *goPackage, program string, waysToShort []string) (tests []goTest, err error) {
	listing, err := output(ctx, p.Dir, program, "-test.list=.")
	if err != nil {
		return nil, err
	}
	source, err := readMentions(p.Dir, slices.Concat(p.TestGoFiles, p.XTestGoFiles))
	if err != nil {
		return nil, err
	}
	names := testName.FindAllString(string(listing), -1)
	slices.Sort(names)
	for _, name := range slices.Compact(names) { // a TestMain may run them twice
		tests = append(tests, goTest{
			pkg: p, program: program, name: name,
			heedsShort:   source.reaches(name, waysToShort),
			startsDevnet: source.reaches(name, []string{"devnettest.Program", "devnettest.Start"}),
		})
	}
	return tests, nil
}
