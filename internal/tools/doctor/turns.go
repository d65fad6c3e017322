package doctor

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"

	"github.com/tallyport/quillway/internal/blame"
	"github.com/tallyport/quillway/internal/node/service"
	"github.com/tallyport/quillway/ledger"
)

// Turns is whose turns have failed in the last hour, and whose complaints ended them.
type Turns struct {
	blame.Summary
	Names map[ledger.Key]string `json:"names,omitempty"` // of those that the settings name
}

func turnsOf(c *service.Checkup) Turns {
	if len(c.FailedTurns) == 0 {
		return Turns{}
	}
	t := Turns{blame.Summarize(c.FailedTurns), map[ledger.Key]string{}}
	for _, m := range slices.Concat(c.Standing, c.Gateways) {
		t.Names[m.Key] = m.Name
	}
	return t
}

func (t Turns) name(key ledger.Key) string { return cmp.Or(printable(t.Names[key]), key.Short()) }

func (t Turns) names(keys []ledger.Key) string {
	var names []string
	for _, key := range keys {
		names = append(names, t.name(key))
	}
	return some(names)
}

// suspects says whom to remove, and how.
func suspects(c *service.Checkup) (warnings []string) {
	t := turnsOf(c)
	for _, p := range t.Producers {
		remedy := "It is not a standing producer, so it holds the job only after an election that it has won."
		if c.Standing.Has(p.Key) {
			remedy = fmt.Sprintf("If other signers see the same, ask its operator, or remove it with `quillway settings propose --remove-standing %s`.", p.Key)
		}
		if p.Suspect {
			warnings = append(warnings, fmt.Sprintf("In the last hour, producer %s has failed more turns than all the others together. %s", t.name(p.Key), remedy))
		}
	}
	for _, g := range t.Gateways {
		if g.Suspect {
			warnings = append(warnings, fmt.Sprintf("In the last hour, gateway %s complained of several producers when no other gateway did. It is overloaded, "+
				"has a bad link, or lies. If other signers see the same, ask its operator, or remove it with `quillway settings propose --remove-gateway %s`.",
				t.name(g.Key), g.Key))
		}
	}
	return warnings
}

func (t Turns) print(out io.Writer) {
	if len(t.Producers) == 0 {
		return
	}
	w := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	fmt.Fprintln(w, "\nTurns that failed in the last hour:")
	for _, p := range t.Producers[:min(len(t.Producers), maxListed)] {
		var causes []string
		for _, cause := range slices.Sorted(maps.Keys(p.Causes)) {
			causes = append(causes, fmt.Sprint(p.Causes[cause], " ", cause))
		}
		fmt.Fprintf(w, "  %s\t%d\t%s\n", t.name(p.Key), p.Turns, strings.Join(causes, ", "))
	}
	if len(t.Gateways) > 0 {
		fmt.Fprintln(w, "Gateways whose complaints ended them:")
	}
	for _, g := range t.Gateways {
		alone := "never alone"
		if g.Alone > 0 {
			alone = fmt.Sprintf("%d alone, of %s", g.Alone, t.names(g.Accused))
		}
		fmt.Fprintf(w, "  %s\t%d\t%s\n", t.name(g.Key), g.Turns, alone)
	}
	_ = w.Flush() // there is nowhere to report a failure to print
}
