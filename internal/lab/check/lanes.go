package main

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"strconv"
	"strings"

	"github.com/tallyport/quillway/internal/lab/regtest"
	"github.com/tallyport/quillway/internal/lab/seaweed"
)

// lanes build what their jobs need, and return the jobs. Between them, quick and slow run every test once at its full size.
var lanes = map[string]func(context.Context, *planner) ([]*job, error){
	"quick":   quickLane,   // `make test`, which must take under ten minutes on two cores
	"slow":    slowLane,    // all the other tests
	"disk":    diskLane,    // the drills on real processes again, with their files on a real disk
	"race":    raceLane,    // the short tests, and one devnet through its faults, under the race detector
	"mutants": mutantsLane, // the planted bugs
	"outside": outsideLane, // the interface and the promises, as an outsider checks them
	"bench":   benchLane,   // each benchmark at a tiny size
}

var (
	// The quick lane leaves out heavyPackages, whose tests run many whole networks or histories, or another project's server.
	heavyPackages = regexp.MustCompile(`^(internal/(node|catchup|archive)|internal/lab/(browser|proxy|regtest|seaweed|sim)|test/postgres)$`)
	// It also leaves out heavyDrills, each of which takes 10 s of a core or more in simulated time.
	heavyDrills = regexp.MustCompile(`^(archive-gap|bought-ranking|gray|intruders|long-range|lost-data|lost-segment|meddlers|mishaps|money|moves|pockets|any-size|` +
		`mute-relays|overload|owed|far-gateway|flood-in-stall|minute-at-peak|mute-flood|repeated-rival|slow-links|thin-links|power-loss|no-quorum|` +
		`late-commit|squatting-producer|equivocation|silent-producer|lying-signers|reorg|restore|hostile-stripes|` +
		`orders|signer-change|settings-change|pace-change|mixed|split-base|throttling-producer|bad-block|long-outage|corrupt)$`)
	// It runs smokeTests on real processes, but for the heavyCommands.
	heavyCommands = regexp.MustCompile(`^internal/cli Test(TheWalletBeforeRefs|Money|AFirmsCommands|TwoPeopleApprove)`)
	smokeTests    = regexp.MustCompile(`^(cmd/quillway|internal/cli) |^internal/lab/drill TestEveryDrillKeepsThePromises/(power-loss|silent-producer)$`)

	// In floodDrills several processes attack one gateway, which on a few threads would be overrun by their number alone.
	floodDrills = regexp.MustCompile(`^internal/lab/drill TestEveryDrillKeepsThePromises/(abuse|overload|owed)$`)
	// The slow lane also plays diskDrills on a real disk, and the disk lane the other realDrills.
	diskDrills = regexp.MustCompile(`^internal/lab/drill TestEveryDrillKeepsThePromises/(power-loss|wipe|restore|corrupt)$`)
	realDrills = regexp.MustCompile(`^internal/lab/drill TestEveryDrillKeepsThePromises(/|$)`)
	// serverPackages start servers by other means than package devnettest.
	serverPackages = regexp.MustCompile(`^(deploy|test/.*|internal/lab/(browser|proxy|regtest|seaweed))$`)
)

const sdk = "sdk/typescript"

// inFullInQuickLane reports whether the quick lane does all that there is to do for a test.
func (t goTest) inFullInQuickLane() bool {
	switch {
	case heavyPackages.MatchString(t.pkg.folder()):
		return false
	case strings.HasPrefix(t.name, "TestInSimulatedTime"):
		return t.subtest != "" && !heavyDrills.MatchString(t.subtest)
	}
	return !t.heedsShort || smokeTests.MatchString(t.String()) && !heavyCommands.MatchString(t.String())
}

func quickLane(ctx context.Context, p *planner) (jobs []*job, err error) {
	tests, err := p.tests(ctx, func(pkg *goPackage) bool { return !heavyPackages.MatchString(pkg.folder()) })
	for _, t := range tests {
		if t.inFullInQuickLane() {
			jobs = append(jobs, p.inFull(t))
		} else if t.subtest == "" {
			t.except = nil
			jobs = append(jobs, t.job(true))
		}
	}
	return append(jobs, script("npm", "run", "test:short", "--prefix", sdk)), errors.Join(err, p.make(ctx, "sdk"))
}

func slowLane(ctx context.Context, p *planner) (jobs []*job, err error) {
	tests, err := p.tests(ctx, func(*goPackage) bool { return true })
	for _, t := range tests {
		if !t.inFullInQuickLane() {
			jobs = append(jobs, p.inFull(t))
		}
		if diskDrills.MatchString(t.String()) && p.folders.inMemory {
			jobs = append(jobs, p.onDisk(t))
		}
	}
	err = errors.Join(err, p.make(ctx, "sdk"))
	typeScript, typeScriptErr := slowTypeScript(ctx)
	return append(jobs, typeScript...), errors.Join(err, typeScriptErr, buildServers(ctx))
}

// diskLane has no jobs where the other lanes use a real disk already.
func diskLane(ctx context.Context, p *planner) (jobs []*job, err error) {
	tests, err := p.tests(ctx, func(pkg *goPackage) bool { return pkg.folder() == "internal/lab/drill" })
	for _, t := range tests {
		if realDrills.MatchString(t.String()) && !diskDrills.MatchString(t.String()) && p.folders.inMemory {
			jobs = append(jobs, p.onDisk(t))
		}
	}
	return jobs, errors.Join(err, buildServers(ctx))
}

// slowTypeScript has a job for each file of tests that `npm run test:short` leaves out.
func slowTypeScript(ctx context.Context) (jobs []*job, err error) {
	short, err := output(ctx, sdk, "npm", "pkg", "get", "scripts.test:short")
	if err != nil {
		return nil, err
	}
	if _, err := output(ctx, sdk, "npm", "run", "build:program"); err != nil {
		return nil, err
	}
	sources, err := filepath.Glob(sdk + "/test/*.test.ts")
	for _, source := range sources {
		file := strings.TrimSuffix(filepath.Base(source), ".ts") + ".js"
		if !strings.Contains(string(short), " "+file) {
			command := []string{"node", "--enable-source-maps", "--test", "--test-reporter=spec", "dist/test/" + file}
			jobs = append(jobs, &job{name: source, group: source, dir: sdk, command: command, realTime: true})
		}
	}
	return jobs, err
}

// buildServers compiles SeaweedFS and btcd now. Left to the first test that needs one, that would starve the devnets.
func buildServers(ctx context.Context) error {
	if os.Getenv("QUILLWAY_REQUIRE_TOOLS") == "" {
		return nil
	}
	_, weedErr := seaweed.Build(ctx)
	_, btcdErr := regtest.Build(ctx)
	return errors.Join(weedErr, btcdErr)
}

func raceLane(ctx context.Context, p *planner) (jobs []*job, err error) {
	tests, err := goTests(ctx, ".", filepath.Join(p.folders.programs, "race"), p.selects, "-race")
	for _, t := range tests {
		withDevnet := strings.HasPrefix(t.String(), "internal/lab/devnet TestNothingConfirmedIsLost")
		j := t.job(!withDevnet, "GORACE=atexit_sleep_ms=0")
		j.realTime = withDevnet
		jobs = append(jobs, j)
	}
	return jobs, err
}

func mutantsLane(ctx context.Context, p *planner) (jobs []*job, err error) {
	program := filepath.Join(p.folders.programs, "mutants")
	if _, err := output(ctx, ".", "go", "build", "-o", program, "./internal/lab/mutants"); err != nil {
		return nil, err
	}
	// Many bugs are caught by a test that waits a minute in vain, so more are tried at once than a job has threads.
	atOnce := strconv.Itoa(min(2*runtime.GOMAXPROCS(0), 2*threads))
	err = filepath.WalkDir(".", func(path string, entry fs.DirEntry, err error) error {
		switch {
		case err != nil:
			return err
		case entry.Name() == "node_modules" || entry.Name() == ".git":
			return fs.SkipDir
		case entry.Name() == "mutants.txt":
			pkg := filepath.Dir(filepath.Dir(path))
			jobs = append(jobs, &job{name: pkg, group: pkg, command: []string{program, "-p", atOnce, filepath.Dir(path)}})
		}
		return nil
	})
	return jobs, err
}

func outsideLane(ctx context.Context, p *planner) ([]*job, error) {
	jobs := []*job{script("test/outside/acceptance")}
	for _, cast := range []string{"few", "wallets", "money"} {
		jobs = append(jobs, script("test/outside/promises", "1", cast))
	}
	for _, j := range jobs {
		j.realTime, j.env = true, []string{"QUILLWAY=bin/quillway"}
	}
	return jobs, p.make(ctx, "build")
}

func benchLane(ctx context.Context, p *planner) (jobs []*job, err error) {
	names, err := output(ctx, ".", "bench/briefly", "--list")
	for name := range strings.FieldsSeq(string(names)) {
		j := script("bench/briefly", name)
		j.realTime = name != "go"
		jobs = append(jobs, j)
	}
	return jobs, errors.Join(err, p.make(ctx, "build"), p.make(ctx, "sdk"))
}

func script(words ...string) *job {
	name := strings.Join(words, " ")
	return &job{name: name, group: name, command: words}
}

// A planner builds what lanes share.
type planner struct {
	folders  *folders
	costs    costs
	only     *regexp.Regexp
	quillway string // the program that devnets run
	made     []string
}

func newPlanner(f *folders, known costs, only *regexp.Regexp) *planner {
	return &planner{folders: f, costs: known, only: only, quillway: filepath.Join(f.programs, "quillway")}
}

// selects spares the compiler the packages in which -only selects nothing.
func (p *planner) selects(pkg *goPackage) bool {
	source, err := readMentions(pkg.Dir, slices.Concat(pkg.TestGoFiles, pkg.XTestGoFiles))
	for name := range source {
		for _, t := range (goTest{pkg: pkg, name: name}).split(p.costs.subtests(pkg.folder() + " " + name)) {
			if testName.MatchString(name) && p.only.MatchString(t.String()) {
				return true
			}
		}
	}
	return err != nil // which the compiler will report
}

// tests compiles the packages' tests and the program. The long tests are split by subtest.
func (p *planner) tests(ctx context.Context, wanted func(*goPackage) bool) (parts []goTest, err error) {
	tests, err := goTests(ctx, ".", filepath.Join(p.folders.programs, "plain"), func(pkg *goPackage) bool { return wanted(pkg) && p.selects(pkg) })
	if err != nil {
		return nil, err
	}
	if _, err := output(ctx, ".", "go", "build", "-o", p.quillway, "./cmd/quillway"); err != nil {
		return nil, err
	}
	for _, t := range tests {
		parts = append(parts, t.split(p.costs.subtests(t.String()))...)
	}
	return parts, nil
}

func (p *planner) inFull(t goTest) *job {
	j := t.job(false, "QUILLWAY_TEST_PROGRAM="+p.quillway)
	j.realTime = t.startsDevnet || serverPackages.MatchString(t.pkg.folder())
	j.allThreads = floodDrills.MatchString(t.String())
	return j
}

func (p *planner) onDisk(t goTest) *job {
	j := p.inFull(t)
	j.name, j.realDisk = j.name+" on a real disk", true
	return j
}

func (p *planner) make(ctx context.Context, target string) error {
	if slices.Contains(p.made, target) {
		return nil
	}
	_, err := output(ctx, ".", "make", target)
	if err == nil {
		p.made = append(p.made, target)
	}
	return err
}
