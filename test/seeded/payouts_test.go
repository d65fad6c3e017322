package seeded_test

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"github.com/stretchr/testify/require"
)

// A row is a payment of a file, with the ref that it has if the file has that column.
type row struct {
	terms
	ref string
}

func (f *firm) newRows(name string, count, receivers int) (rows []row) {
	for range count {
		t := f.newTerms(receivers)
		rows = append(rows, row{t, fmt.Sprint(name, "/", t.amount)})
	}
	f.oracle.intend(termsOf(rows)...)
	return rows
}

func termsOf(rows []row) (list []terms) {
	for _, r := range rows {
		list = append(list, r.terms)
	}
	return list
}

func shuffled(random *rand.Rand, rows []row) []row {
	rows = slices.Clone(rows)
	random.Shuffle(len(rows), func(i, j int) { rows[i], rows[j] = rows[j], rows[i] })
	return rows
}

// writeFile returns the name of a new CSV file in the firm's folder.
func (a attempt) writeFile(rows []row, hasRefs bool) string {
	text := "to,amount\n"
	if hasRefs {
		text = "to,amount,ref\n"
	}
	for _, r := range rows {
		if text += r.to.Address() + "," + money(r.amount); hasRefs {
			text += "," + r.ref
		}
		text += "\n"
	}
	file := must(os.CreateTemp(a.dir, "*.csv"))
	must(file.WriteString(text))
	require.NoError(a.t, file.Close())
	return filepath.Base(file.Name())
}

// drawFileFlags names a new payout. After the refounding it may also give the true word that the rows repeat no unknown payment.
func (f *firm) drawFileFlags(name string) string {
	if chance(f.random, 60) && f.network.below > 0 {
		return "--record-checked --ref " + name
	}
	return "--ref " + name
}

func (a attempt) sendFile(rows []row, hasRefs bool, flags string) result {
	r := a.run("send --csv %s --from %s %s", a.writeFile(rows, hasRefs), a.from, flags)
	var answers []answer
	for i, o := range r.Rows {
		answers = append(answers, answer{rows[i].terms, o.Status, o.ID})
	}
	if a.oracle.told(r.source, answers...); r.exit == 0 {
		a.oracle.paid(r.source, termsOf(rows)...)
	}
	return r
}

// A payout is a file that grows, whose rows share a few receivers. Each run has a copy of its own, which may be sorted or out of date.
func payout(f *firm, name string) *errand {
	count, receivers := 2+f.random.IntN(6), 1+f.random.IntN(3)
	if chance(f.random, 10) {
		count, receivers = 130, 100
	}
	rows, hasRefs, isApproved := f.newRows(name, count, receivers), chance(f.random, 25), chance(f.random, 35)
	if chance(f.random, 40) { // two rows that only their place tells apart
		rows = append(rows, row{rows[0].terms, rows[0].ref + "/again"})
		f.oracle.intend(rows[0].terms)
	}
	_, expiryFlag := f.drawExpiry()
	fileFlags, lengths, closable, drafts := f.drawFileFlags(name), []int{len(rows)}, &closable{name: name}, new(orderFiles)
	return &errand{
		order: func(a attempt) bool {
			copied := rows
			if a.mishap != (mishap{}) && chance(a.random, 25) {
				copied = rows[:pick(a.random, lengths)]
			}
			if chance(a.random, 60) {
				copied = shuffled(a.random, copied)
			}
			if isApproved {
				drafts.submitAnyAgain(a)
			}
			done := closable.begin(a.memory, len(copied))
			if isApproved && chance(a.random, 70) {
				return drafts.payFile(a, copied, hasRefs, fileFlags)
			}
			r := a.sendFile(copied, hasRefs, fileFlags+" "+expiryFlag)
			done(r.exit != exitRefused)
			return r.isDecided()
		},
		cancel: func(a attempt) { closable.cancel(a, func() []terms { return termsOf(rows) }) },
		edit: func() {
			rows = append(rows, f.newRows(name, 1+f.random.IntN(2), receivers)...)
			lengths = append(lengths, len(rows))
		},
	}
}

// A closable is the name of a payout or a refund. Once `cancel --ref` has exited with 0, nothing is paid under it. The one exception
// is a known issue: rows that another machine may have signed by then.
type closable struct {
	name string
	mu   sync.Mutex
	runs []*namedRun
}

type namedRun struct {
	by   *memory
	rows int // the first so many, which it may have signed
}

// begin notes a run. One that is never said to be done is taken to have signed its rows.
func (c *closable) begin(by *memory, rows int) (done func(mayHaveSigned bool)) {
	c.mu.Lock()
	defer c.mu.Unlock()
	run := &namedRun{by, rows}
	c.runs = append(c.runs, run)
	return func(mayHaveSigned bool) {
		c.mu.Lock()
		defer c.mu.Unlock()
		if !mayHaveSigned {
			run.rows = 0
		}
	}
}

// cancel takes a function, since the claim covers rows that are added later.
func (c *closable) cancel(a attempt, rows func() []terms) {
	r := a.run("cancel --ref %s --from %s", c.name, a.from)
	isTooLate := strings.Contains(r.complaints, "too late for the payments above") // the name is closed all the same
	if a.believeList(r); r.exit != 0 && !isTooLate {
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	excused := 0
	for _, run := range c.runs {
		if run.by != a.memory || isTooLate {
			excused = max(excused, run.rows)
		}
	}
	a.oracle.claim(r.source, fmt.Sprintf("nothing is paid under that name, but for its first %d rows", excused), func(c *chain) bool {
		return !slices.ContainsFunc(rows()[excused:], func(t terms) bool { return c.times[t] > 0 })
	})
}
