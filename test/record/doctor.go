package main

// --doctor shows that every check can fail: it falsifies the record in one way for each, and checks it again.

import (
	"encoding/hex"
	"encoding/json"
	"fmt"
	"regexp"
	"slices"
	"strings"
)

// A forgery changes one answer, given as its JSON fields, and reports whether this was one that it could use.
type forgery func(c *Call, fields map[string]any) bool

func flip(fields map[string]any, name string, fromEnd int) bool {
	text, _ := fields[name].(string)
	b, _ := hex.DecodeString(text)
	if len(b) < fromEnd {
		return false
	}
	b[len(b)-fromEnd] ^= 1
	fields[name] = hex.EncodeToString(b)
	return true
}

func set(fields map[string]any, pairs ...any) bool {
	for i := 0; i < len(pairs); i += 2 {
		fields[pairs[i].(string)] = pairs[i+1]
	}
	return true
}

func is(c *Call, kind, client string) bool {
	return c.Kind == kind && c.Code == 200 && c.Form == "" && strings.HasPrefix(c.Client, client)
}

func oldBalance(client string) forgery {
	return func(c *Call, f map[string]any) bool {
		return is(c, "account", client) && f["proof"] == nil && set(f, "height", 0, "nonce", 0, "balance", "100000000000")
	}
}

var forgeries = map[string]forgery{
	"certificate": func(c *Call, f map[string]any) bool { return is(c, "block", "reader") && flip(f, "signed", 49) }, // one signer more or fewer
	"one_chain":   func(c *Call, f map[string]any) bool { return is(c, "status", "") && flip(f, "hash", 1) },
	"replay": func(c *Call, f map[string]any) bool {
		list, _ := f["transfers"].([]any)
		return is(c, "block", "copier") && len(list) > 0 && set(f, "transfers", append(list, list[0]))
	},
	"saved": func(c *Call, f map[string]any) bool { return is(c, "submit", "wallet") && flip(f, "block_hash", 1) },
	"depth": func(c *Call, f map[string]any) bool {
		return is(c, "lookup", "") && f["status"] == "confirmed" && set(f, "status", "final")
	},
	"final_kept":  func(c *Call, f map[string]any) bool { return is(c, "status", "reader") && set(f, "final_height", 0) },
	"final_falls": func(c *Call, f map[string]any) bool { return is(c, "status", "no-token") && set(f, "final_height", 0) },
	"fresh":       oldBalance("reader"),
	"denied": func(c *Call, f map[string]any) bool {
		return is(c, "lookup", "wallet") && f["status"] == "confirmed" && set(f, "status", "pending")
	},
	"same_gateway": oldBalance("no-token"),
	"stale":        oldBalance("no-token"),
	"caught_up": func(c *Call, f map[string]any) bool {
		return is(c, "state", "") && set(f, "caught_up", true, "height", 0)
	},
	"alarm": func(c *Call, f map[string]any) bool { return is(c, "status", "") && set(f, "halted", true) },
	"rejected": func(c *Call, f map[string]any) bool {
		return is(c, "submit", "") && f["status"] == "confirmed" && set(f, "status", "rejected")
	},
	"accepted": func(c *Call, f map[string]any) bool {
		return is(c, "submit", "once") && f["status"] == "pending" && setID(c)
	},
	"wait": func(c *Call, f map[string]any) bool {
		return is(c, "lookup", "waiter") && c.End-c.Start < 100_000 && set(f, "status", "confirmed")
	},
	"hang":    func(c *Call, f map[string]any) bool { c.Start -= 6e6; return is(c, "block", "auditor") },
	"balance": func(c *Call, f map[string]any) bool { return is(c, "account", "") && set(f, "balance", "7") },
	"proof":   func(c *Call, f map[string]any) bool { return is(c, "account", "") && flip(f, "proof", 700) },
	"history": func(c *Call, f map[string]any) bool {
		list, _ := f["transfers"].([]any)
		return is(c, "history", "") && len(list) > 1 && set(f, "transfers", list[1:])
	},
	"stream": func(c *Call, f map[string]any) bool {
		ok := is(c, "event:transfer", "")
		c.Kind = "event:tenure" // which nothing reads, so the transfer is missed
		return ok
	},
	"reorg_told": func(c *Call, f map[string]any) bool {
		ok := is(c, "event:reorg", "")
		c.Kind = "event:tenure"
		return ok
	},
	"token":     func(c *Call, f map[string]any) bool { c.Seen = "0000000000000001-1"; return is(c, "status", "reader") },
	"paid_once": func(c *Call, f map[string]any) bool { return c.Kind == "send" && len(c.IDs) == 1 && setID(c) },
	"refusal": func(c *Call, f map[string]any) bool {
		ok := is(c, "submit", "")
		c.Code = 400
		return ok && set(f, "status", 400, "code", "bad_signature", "retry", false)
	},
}

func setID(c *Call) bool { c.IDs = []hash{{1}}; return true }

// firstChecks counts those of check.go.
var firstChecks = len(checks)

func doctorRecord(r *Record, only string) (status int) {
	// The record is long, and is checked once for each check, so most clients that have equals are left out.
	many := regexp.MustCompile(`^(wallet|bulk|waiter|reader|historian|purse|holder|latecomer|seizer|freezer|browser)-[1-9]|^auditor-(gateway-[1-9]|partner)`)
	r.Calls = slices.DeleteFunc(r.Calls, func(c *Call) bool { return many.MatchString(c.Client) || c.Kind == "state" && c.Node != "gateway-0" })
	before := judge(r, nil)
	for number, check := range checks {
		if only != "" && !slices.Contains(strings.Split(only, ","), check.name) {
			continue
		}
		forged := *r
		forged.Calls, forged.Notes = slices.Clone(r.Calls), slices.Clone(r.Notes)
		if forge := forgeries[check.name]; forge != nil {
			for i, left := len(r.Calls)-1, 20; i >= 0 && left > 0; i-- { // the last that fit
				c, fields := *r.Calls[i], map[string]any{}
				if json.Unmarshal(c.Body, &fields); forge(&c, fields) {
					c.Body, _ = json.Marshal(fields)
					c.decoded = nil
					if forged.Calls[i] = &c; !slices.Contains(everywhere, check.name) {
						left--
					}
				}
			}
		} else if check.name == "alive" {
			forged.Notes = append(forged.Notes, Note{Kind: "died"})
		} else if i := slices.IndexFunc(r.Notes, func(n Note) bool { return n.Kind == check.name }); i >= 0 {
			figure := r.Notes[i] // the rest are figures that were taken during the run
			figure.Value = figure.Limit + 1
			if forged.Notes = append(forged.Notes, figure); number >= firstChecks {
				forged.Calls = nil // which those checks do not read
			}
		} else if tamperings[check.name] == nil && slices.ContainsFunc(slices.Concat(strictChecks, billingChecks, endingChecks), func(c promise) bool { return c == check }) {
			fmt.Println("untried", check.name)
			continue
		}
		word := "caught"
		if len(judge(&forged, tamperings[check.name]).broken[check.name]) <= len(before.broken[check.name]) {
			word, status = "MISSED", 1
		}
		fmt.Printf("%s %s\n", word, check.name)
	}
	return status
}
