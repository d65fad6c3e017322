// Command check runs the project's checks side by side, and ends with a list of all that failed.
//
//	go run ./internal/lab/check [-only PATTERN] [-count N] LANE...
//
// lanes.go says what each lane has. A lane is a list of jobs, and a Go test is a job of its own, so that a
// package whose tests run one after another still uses every core. The longest jobs start first (costs.go), and
// only as many run at once as the cores can carry (schedule.go).
//
// Run it from the root of a checkout. The log of each job that fails is kept under bin/check.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"maps"
	"os"
	"os/signal"
	"regexp"
	"runtime"
	"slices"
	"strings"
	"syscall"
)

type options struct {
	only          *regexp.Regexp
	count, cores  int
	build, record bool
}

func main() {
	o := options{only: regexp.MustCompile("")}
	flag.Func("only", "run only the jobs whose `name` matches, such as internal/pool", func(pattern string) (err error) {
		o.only, err = regexp.Compile(pattern)
		return err
	})
	flag.IntVar(&o.count, "count", 1, "run each job so many times")
	flag.IntVar(&o.cores, "cores", runtime.GOMAXPROCS(0), "how many cores to keep busy")
	flag.BoolVar(&o.build, "build", false, "only compile what the lanes need")
	flag.BoolVar(&o.record, "record", false, "save what each job cost in "+costsFile)
	flag.Parse()

	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := o.check(ctx, flag.Args())
	stop()
	if err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

func (o options) check(ctx context.Context, names []string) error {
	if len(names) == 0 || slices.ContainsFunc(names, func(name string) bool { return lanes[name] == nil }) {
		return fmt.Errorf("name one or more lanes: %s", strings.Join(slices.Sorted(maps.Keys(lanes)), ", "))
	}
	known, err := readCosts(costsFile)
	if err != nil {
		return fmt.Errorf("run this from the root of a checkout: %w", err)
	}
	folders, err := newFolders(names)
	if err != nil {
		return err
	}
	defer folders.tidy()

	summary := newReport(os.Stdout)
	jobs := o.plan(ctx, newPlanner(folders, known, o.only), names, summary)
	if !o.build {
		if len(jobs) == 0 && len(summary.failures) == 0 {
			return errors.New("there are no such jobs")
		}
		summary.expect(jobs)
		schedule(ctx, jobs, float64(o.cores), func(j *job) { summary.add(j, j.run(ctx, folders)) })
		summary.print(jobs)
	}
	if o.record && ctx.Err() == nil {
		if err := known.updated(jobs, names, o.only).write(costsFile); err != nil {
			return err
		}
	}
	if len(summary.failures) > 0 {
		folders.keep = true
		return errors.Join(summary.failures...)
	}
	return ctx.Err()
}

// plan builds what the lanes need, and returns their jobs. A lane that does not build stops no other.
func (o options) plan(ctx context.Context, p *planner, names []string, summary *report) (jobs []*job) {
	for _, name := range names {
		planned, err := lanes[name](ctx, p)
		if err != nil {
			summary.failures = append(summary.failures, fmt.Errorf("FAILED %s: it does not build: %w", name, err))
		}
		for _, j := range planned {
			j.lane = name
			if !o.only.MatchString(j.name) {
				continue
			}
			j.expected = p.costs.of(j)
			for i := range o.count {
				again := *j
				again.round = i
				jobs = append(jobs, &again)
			}
		}
	}
	return jobs
}
