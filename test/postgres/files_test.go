package postgres_test

import (
	"os"
	"os/exec"
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/internal/lab/knownbug"
)

// backUpFiles returns a function that puts the server's files back as they are now, as a snapshot of its disk would.
func (p *paper) backUpFiles() (restore func()) {
	data := must(p.text("current_setting('data_directory')"))
	backup := data + ".backup"
	p.Cleanup(func() { require.NoError(p, os.RemoveAll(backup)) })
	whileStopped := func(work func()) {
		p.Stop()
		work()
		require.NoError(p, p.Restart(p.ctx))
		p.pool.Reset()
	}
	whileStopped(func() { must(exec.CommandContext(p.ctx, "cp", "-a", data, backup).Output()) })
	return func() {
		whileStopped(func() {
			require.NoError(p, os.RemoveAll(data))
			require.NoError(p, os.Rename(backup, data))
		})
	}
}

// backUpFilesAsTheGuideSays ends its restore with the guide's own statements.
func (p *paper) backUpFilesAsTheGuideSays() (restore func()) {
	restoreFiles := p.backUpFiles()
	return func() {
		restoreFiles()
		for _, sql := range regexp.MustCompile(`(?m)^ +UPDATE quillway_.*`).FindAll(must(os.ReadFile("../../docs/older-networks.md")), -1) {
			p.exec(durably + string(sql))
		}
	}
}

func (p *paper) paysNoRejectionThatIsLostBy(backUp func(*paper) func()) {
	p.leave("rejected", 1)
	restore := backUp(p)
	p.rejectOnPrimary()
	restore()
	p.payOnce("new", 100)
	require.EqualValues(p, 100, p.received(), "the rejected order was paid")
}

func TestRestoredFilesPayNoRejectedOrderAfterTheGuidesSteps(t *testing.T) {
	onPaper(t).paysNoRejectionThatIsLostBy(func(p *paper) func() { return p.withOldStamps().backUpFilesAsTheGuideSays() })
}

func TestRestoredFilesPayNoRejectedOrderThoughNobodyTellsOfTheRestore(t *testing.T) {
	p := onPaper(t)
	p.paysNoRejectionThatIsLostBy((*paper).backUpFiles)
	p.leave("rejected", 1) // as its caller does if the server has only restarted
	p.payOnce("last", 100)
	require.EqualValues(p, 201, p.received())
}

func TestRestoredFilesOfAnEarlierReleasePayNoRejectedOrder(t *testing.T) {
	if needsServer(t); knownbug.Expect(t, "the rejected order was paid") {
		return
	}
	onPaper(t).paysNoRejectionThatIsLostBy(func(p *paper) func() { return p.withOldStamps().backUpFiles() })
}

// withOldStamps takes the server's start out of the orders' stamps.
func (p *paper) withOldStamps() *paper {
	p.exec(durably + `UPDATE quillway_orders SET origin = regexp_replace(quillway_stamp(), '[^/]*/$', '')`)
	return p
}

func TestRestoredFilesAreNotCarriedOverUnasked(t *testing.T) {
	p := onPaper(t)
	p.payOnce("first", 1)
	p.payOnce("early", 1)
	restore := p.backUpFiles()
	p.payOnce("wage", 50)
	restore()
	p.leaveNetwork("a")
	_, err := p.pool.Exec(p.ctx, p.adviceOfOpen("quillway_carry_over"))
	require.ErrorContains(t, err, `the last that they have as paid is "early"`)
}
