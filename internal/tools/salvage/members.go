package salvage

import (
	"fmt"
	"slices"
	"strings"

	"github.com/tallyport/quillway/internal/node/service"
	"github.com/tallyport/quillway/ledger"
)

type member struct {
	role service.Role
	name string
	key  ledger.Key
}

func (m member) String() string {
	if m.name == "" {
		return fmt.Sprintf("%s %s", m.role, m.key.Short())
	}
	return fmt.Sprintf("%s %q (%s)", m.role, m.name, m.key.Short())
}

// members are the nodes of which any may be the last to remember a confirmed block.
type members []member

func (d *disk) members() (all members) {
	tip := d.Chain.Tip()
	all.add(tip.Signers, tip.Settings)
	for _, block := range d.signed {
		if block.Switch != nil {
			all.add(block.Switch.Signers, block.Switch.Settings)
		}
	}
	return all
}

func (all *members) add(signers *ledger.SignerSet, settings *ledger.Settings) {
	add := func(m member) {
		if !all.has(m.key) {
			*all = append(*all, m)
		}
	}
	if signers != nil {
		for _, s := range signers.Signers {
			add(member{service.Signer, s.Name, s.Key})
		}
	}
	for _, g := range settings.Gateways {
		add(member{service.Gateway, g.Name, g.Key})
	}
	for _, p := range settings.Standing {
		add(member{service.Producer, p.Name, p.Key})
	}
	for _, key := range settings.Additions().Joining { // a block that no survivor has may have made it a member
		add(member{role: "newcomer", key: key})
	}
}

func (all members) has(key ledger.Key) bool {
	return slices.ContainsFunc(all, func(m member) bool { return m.key == key })
}

// of names the node of a tip, which need not be a member.
func (all members) of(tip Tip) member {
	if i := slices.IndexFunc(all, func(m member) bool { return m.key == tip.Node }); i >= 0 {
		return all[i]
	}
	return member{role: tip.Role, key: tip.Node}
}

// named returns the one member that each text names.
func (all members) named(texts []string) (found members, err error) {
	for _, text := range texts {
		fits := slices.DeleteFunc(slices.Clone(all), func(m member) bool {
			return text == "" || text != m.name && text != m.key.Short() && text != m.key.String()
		})
		if len(fits) != 1 {
			return nil, fmt.Errorf("--lost %q names %d members; give the name or the key of one of these: %s", text, len(fits), all)
		}
		found = append(found, fits[0])
	}
	return found, nil
}

// isHeard reports whether a tip says how far a member got. A disk that has no block and no vote has been replaced, so its tip
// says nothing of what the member once had. Nor does that of a signer with no votes, or copied ones, say what it last signed.
func isHeard(key ledger.Key, tips []Tip) bool {
	return slices.ContainsFunc(tips, func(t Tip) bool {
		return t.Node == key && max(t.Height, t.SignedHeight) > 0 && !t.VotesLost && !t.WentBack
	})
}

// checkHeard fails unless each member is heard or lost.
func (all members) checkHeard(tips []Tip, lost members) error {
	missing := slices.DeleteFunc(slices.Clone(all), func(m member) bool {
		return slices.Contains(lost, m) || isHeard(m.key, tips)
	})
	if len(missing) > 0 {
		return fmt.Errorf("these members may have later blocks: %s. Give the tip of each, or name it with --lost if its disk or its votes are gone for good. "+
			"A copy of a signer's votes may be old: make its tip from the original, or else name it too", missing)
	}
	return nil
}

func (all members) String() string {
	names := make([]string, len(all))
	for i, m := range all {
		names[i] = m.String()
	}
	return strings.Join(names, ", ")
}
