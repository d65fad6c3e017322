package main

// Members that move to new addresses, as docs/operate/recover.md says.

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"time"
)

const moveLimit = 15_000

func init() {
	checks = append(checks, struct{ name, promises, says string }{"moves", "E540", "blocks resume within 15 s of a move of over 30% of the weight, and within 60 s of one of all signers and producers"})
	// One seed in three ends with it, since later cuts would miss those who have moved. Over 30% of the weight and a producer move, with
	// no word of where the signers are. Then all signers and producers do, and advertise it, as an unlisted gateway that restarts needs.
	episodes["moves"] = func(e *episode) {
		for round, list := range [][]*node{append(e.blocking(), e.acting()), slices.Concat(e.signers, e.producers)} {
			e.powerOff(list)
			for _, n := range list {
				e.move(n, round > 0 || n.role == "producer")
			}
			time.Sleep(e.ms(0, 3000))
			each(list, e.start)
			e.healed(list...)
			e.add(Note{Kind: "moves", Detail: "ms until blocks came, after a move of " + names(list), Value: e.untilBlocks(rejoinLimit), Limit: []int64{moveLimit, rejoinLimit}[round]})
			if !e.recover("a move") {
				return
			}
		}
	}
}

// move gives a node that is down a new address. Only clients still reach it at its first one.
func (c *cluster) move(n *node, advertises bool) {
	c.moves++
	to := fmt.Sprint("10.9.1.", c.moves)
	fatal(ip("route add " + to + "/32 dev " + n.link() + " src " + hubIP))
	n.inside(func() {
		fatal(ip("addr flush dev eth0", "addr add "+to+"/32 dev eth0", "addr add "+n.ip+"/32 dev eth0",
			"route replace default via "+hubIP+" dev eth0 onlink src "+to,
			fmt.Sprintf("rule add pref %d from %s to %s lookup main", c.moves, n.ip, hubIP),
			fmt.Sprintf("rule add pref %d from %s blackhole", 1000+c.moves, n.ip)))
	})
	path := filepath.Join(n.dir, "config.toml")
	config, err := os.ReadFile(path)
	fatal(err)
	if config = regexp.MustCompile(`(?m)^advertise = .*$`).ReplaceAll(config, nil); advertises {
		config = append([]byte("advertise = '"+to+":7000'\n"), config...)
	}
	fatal(os.WriteFile(path, config, 0o600))
	c.note("moved", n.name, to)
}
