package drill

import (
	"time"

	"github.com/tallyport/quillway/internal/lab/fault"
)

func init() {
	register(&Drill{
		Name: "stalling-disk", About: "Syncs take seconds: the producer's, some signers', a gateway's, everyone's, and everyone's into a power loss",
		Script: stallingDisk, Weights: quarters, MinSigners: 4,
		RealTime: true, // nodes hold mutexes while they sync, which would stop a simulated clock
	})
}

const (
	// syncStall is what a sync took on a disk that 32 networks shared.
	syncStall = 4 * time.Second
	// stallLasts lets several syncs in a row stall.
	stallLasts = 2*syncStall + time.Second
)

func stallingDisk(r *Run) {
	for _, role := range roles {
		r.Scene(role.name, role.targets, func() {
			halt := r.Steady() // or an election would take the job from a producer that should lose it for being slow
			before := r.Status().Height
			stall := r.stallDisks(role.victims)
			r.Figure("blocks_meanwhile", float64(r.Status().Height-before), "", 0)
			r.Await("blocks, while those disks still stall", func() bool { return r.Status().Height >= before+missedBlocks })
			r.Heal(stall)
			r.Heal(halt)
		})
	}
	r.Scene("every node", Outage, func() {
		r.Heal(r.stallDisks("role=all"))
		r.resumed(time.Now(), syncStall+afterPartition) // a sync that has begun is not cut short
	})
	// A vote or an answer that went out ahead of its sync is now lost from every disk, which the audit would find.
	r.Scene("every node, until the power fails", Outage, func() {
		stall := r.stallDisks("role=all")
		kill := r.Inject("kill role=all")
		r.Heal(stall)
		r.Resume(kill, afterRestart)
	})
	r.Scene("afterwards", Unnoticed, func() {})
}

// stallDisks returns when the victims' disks have stalled for some time, and they still do.
func (r *Run) stallDisks(victims string) fault.Report {
	before := r.Net.Statuses(r.ctx)
	stall := r.Inject("stall_disk %s delay_ms=%d", victims, syncStall.Milliseconds())
	r.SleepUntil(time.Now().Add(stallLasts))
	for _, name := range stall.Victims {
		r.Await("a sync of "+name+" to stall", func() bool { return r.Net.Statuses(r.ctx, name)[name].StalledSyncs > before[name].StalledSyncs })
	}
	return stall
}
