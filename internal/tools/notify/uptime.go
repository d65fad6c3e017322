package notify

import (
	"fmt"
	"os"
	"regexp"
	"strings"
	"time"
)

// An uptime is a moment by a clock that nobody sets. It means something only until the machine starts again.
type uptime struct {
	boot  string // empty if the system does not say
	since time.Duration
}

var uptimeInName = regexp.MustCompile(`-up-(\w+)-(\d+s)-`)

func readUptime() uptime {
	boot, unnamed := os.ReadFile("/proc/sys/kernel/random/boot_id")
	text, unread := os.ReadFile("/proc/uptime")
	seconds, _, _ := strings.Cut(string(text), ".")
	since, err := time.ParseDuration(seconds + "s")
	if unnamed != nil || unread != nil || err != nil {
		return uptime{}
	}
	return uptime{strings.ReplaceAll(strings.TrimSpace(string(boot)), "-", ""), since}
}

// inName is the part of a change's name that follows a date by this machine's clock.
func (u uptime) inName() string {
	if u.boot == "" {
		return ""
	}
	return fmt.Sprintf("up-%s-%ds-", u.boot, int64(u.since.Seconds()))
}

// uptimeOf returns when a change was put. That is zero if the chain has dated it, or an earlier release put it.
func uptimeOf(name string) uptime {
	found := uptimeInName.FindStringSubmatch(name)
	if found == nil {
		return uptime{}
	}
	since, _ := time.ParseDuration(found[2]) // too much gives 0, which is the earliest
	return uptime{found[1], since}
}
