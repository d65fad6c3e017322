package main

// The forgeries by which --doctor shows that the checks of check_money.go can fail.

import (
	"encoding/hex"
	"maps"
	"slices"
	"strings"
)

// inBlocks changes the first transfer of a kind in every copy of each block. With no bytes left, it is dropped.
func inBlocks(fits func(transfer) bool, change func(transfer) transfer) forgery {
	return func(c *Call, f map[string]any) bool {
		list, _ := f["transfers"].([]any)
		for i := 0; i < len(list) && is(c, "block", ""); i++ {
			if t, _ := hex.DecodeString(list[i].(string)); fits(t) {
				if list[i] = hex.EncodeToString(change(t)); list[i] == "" {
					f["transfers"] = slices.Delete(list, i, i+1)
				}
				return true
			}
		}
		return false
	}
}

func ofKind(kind byte) func(transfer) bool { return func(t transfer) bool { return t.kind() == kind } }

func refuse(c *Call, f map[string]any, status int, code string) bool {
	c.Code = status
	clear(f)
	return set(f, "status", status, "code", code, "retry", status != 404)
}

func falseRejection(kind string) forgery {
	return func(c *Call, f map[string]any) bool {
		return c.Kind == kind && f["status"] == "confirmed" && set(f, "status", "rejected")
	}
}

// everywhere names the checks whose forgery is made in every answer that fits, and not only in the last twenty.
var everywhere = []string{"replay", "accepted", "policies", "freezes", "pockets", "exchange", "vouched", "stalled_reads", "past_served", "refused", "keys", "rows", "definite", "typescript", "replicas"}

// tamperings falsify the replayed chain, for the checks of what no forged answer could pass the replay with.
var tamperings = map[string]func(*verdict){
	"refund": func(v *verdict) { // no return ever came
		for key, list := range v.versions {
			if isPocket(key) {
				v.versions[key] = slices.DeleteFunc(list, func(e version) bool { return e.balance == 0 })
			}
		}
	},
	"hold_time": func(v *verdict) {
		for key, list := range v.versions {
			for i := 0; i < len(list) && isPocket(key); i++ {
				list[i].setDeadline(list[i].height + 1)
			}
		}
	},
	"once": func(v *verdict) {
		for _, at := range v.stubs {
			v.noteRef(v.at(at), place{at.height + 1, 0})
			return
		}
	},
	"marks": func(v *verdict) {
		for _, b := range v.blocks {
			b.settled.final = b.settled.anchored
		}
	},
	"credits": func(v *verdict) { // other deposits came
		v.mentions[devAccount(replicated)] = v.mentions[devAccount(firstShop)]
	},
	"pace": func(v *verdict) { // the same blocks, under an interval of 5 s
		for _, b := range v.blocks {
			rules := *b.rules
			rules.interval, b.rules = 5000, &rules
		}
	},
	"blame": func(v *verdict) {
		for _, b := range v.blocks {
			b.cause = 6 + 2*int(b.Height%2)
		}
	},
	"held_up": func(v *verdict) { // what the patient sent was a transfer that the chain lacks
		forged := *v.Record
		forged.Transfers, v.Record = maps.Clone(v.Transfers), &forged
		for _, c := range v.Calls {
			if is(c, "submit", "patient") {
				v.Transfers[c.IDs[0]] = hexBytes(signTransfer(v.chain, 99, devAccount(1), 1, 5, 0, 0, nil, nil))
			}
		}
	},
}

func init() {
	maps.Copy(forgeries, map[string]forgery{
		"policies": inBlocks(func(t transfer) bool { return t.parts().policy != nil }, func(t transfer) transfer { t[len(t)-1] ^= 1; return t }),
		"freezes":  inBlocks(func(t transfer) bool { return t.kind() == kindPay && t.parts().policy != nil }, func(t transfer) transfer { t[0]++; return t }),
		"pockets":  inBlocks(ofKind(kindReturn), func(t transfer) transfer { t[72] ^= 1; return t }),
		"keys":     inBlocks(ofKind(kindRekey), func(t transfer) transfer { t[40] ^= 1; return t }),
		"rows":     inBlocks(transfer.isRow, func(t transfer) transfer { t[72] ^= 1; return t }),
		"exchange": inBlocks(ofKind(kindExchange), func(transfer) transfer { return nil }),
		"supply": func(c *Call, f map[string]any) bool {
			list, _ := f["currencies"].([]any)
			return is(c, "currencies", "") && set(list[0].(map[string]any), "fees", "1")
		},
		"fields": func(c *Call, f map[string]any) bool { return is(c, "lookup", "") && set(f, "refund", true) },
		"refused": func(c *Call, f map[string]any) bool {
			return is(c, "submit", "once") && refuse(c, f, 409, "insufficient_funds")
		},
		"bad_input": func(c *Call, f map[string]any) bool {
			c.Code = 200
			return c.Kind == "bad" && set(f, "status", "pending", "code", "")
		},
		"present": oldBalance("no-token"),
		"recent":  oldBalance("reader"),
		"vouched": func(c *Call, f map[string]any) bool {
			ok := c.Stale != "" && is(c, "account", "")
			c.Stale = ""
			return ok
		},
		"stalled_reads": func(c *Call, f map[string]any) bool {
			ok := is(c, "lookup", "no-token")
			c.Kind, c.Path, c.IDs = "status", "/v1/status", nil
			return ok && refuse(c, f, 503, "behind")
		},
		"past_served": func(c *Call, f map[string]any) bool {
			return is(c, "lookup", "no-token") && refuse(c, f, 503, "behind")
		},
		"stale_mark": func(c *Call, f map[string]any) bool {
			ok := c.Stale != "" && is(c, "account", "")
			c.Stale = "height=999999, age_ms=1"
			return ok
		},
		"short_form": func(c *Call, f map[string]any) bool {
			if c.Raw = slices.Clone(c.Raw); strings.HasPrefix(c.Form, "short") {
				c.Raw[len(c.Raw)/2] ^= 1
			}
			return strings.HasPrefix(c.Form, "short")
		},
		"attached": func(c *Call, f map[string]any) bool {
			return is(c, "submit", "wallet") && f["receipt"] != nil && set(f, "receipt", "")
		},
		"elsewhere": func(c *Call, f map[string]any) bool {
			return is(c, "lookup", "elsewhere") && refuse(c, f, 404, "not_found")
		},
		"settings": func(c *Call, f map[string]any) bool { return is(c, "settings_at", "") && flip(f, "raw", 1) },
		"probes":   func(c *Call, f map[string]any) bool { return c.Path == "/healthz" && refuse(c, f, 503, "behind") },
		"commands": func(c *Call, f map[string]any) bool { return c.Kind == "run:balance" && set(f, "balance", "7") },
		"payout":   func(c *Call, f map[string]any) bool { c.Path += "0"; return c.Kind == "run:payout" }, // ten times the rows
		"webhooks": func(c *Call, f map[string]any) bool {
			return c.Kind == "run:hook" && f["type"] == "refund.received" && set(f, "type", "payment.received")
		},
		"private":   func(c *Call, _ map[string]any) bool { c.Code = 200; return c.Kind == "run:pry" },
		"ref_found": func(c *Call, f map[string]any) bool { return is(c, "ref", "") && flip(f, "id", 1) },
		"winner":    func(c *Call, f map[string]any) bool { return flip(f, "winner", 1) },
		"same_end": func(c *Call, _ map[string]any) bool {
			ok := c.Kind == "run:till-send" && strings.HasPrefix(c.Err, "exit 0")
			c.Err = "exit 3"
			return ok
		},
		"definite": func(c *Call, _ map[string]any) bool { c.Err = "exit 2"; return c.Kind == "run:till-send" },
		"status_kept": func(c *Call, f map[string]any) bool {
			return is(c, "status", "no-token") && set(f, "anchored_height", 0, "final_height", 0)
		},
		"typescript": falseRejection("run:wallet"),
		"replicas":   falseRejection("run:replica"),
		"statement": func(c *Call, f map[string]any) bool {
			list, _ := f["movements"].([]any)
			return len(list) > 0 && set(f, "movements", list[1:])
		},
	})
}
