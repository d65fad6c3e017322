package cli

import (
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/spf13/cobra"

	"github.com/tallyport/quillway/internal/sys/durable"
	"github.com/tallyport/quillway/ledger"
)

// keepOutputAsPrivateAs covers every file that the command goes on to make, such as a receipt, an order or a report.
func keepOutputAsPrivateAs(genesis *ledger.Genesis) {
	if genesis.Settings.Private() {
		durable.KeepFromOthers()
	}
}

// writesPaperwork reports whether a command's files are about signers and settings. Those are public on every network, and a
// signer's own user must be able to read them.
func writesPaperwork(cmd *cobra.Command) bool {
	return cmd.HasParent() && slices.Contains([]string{"signers", "settings"}, cmd.Parent().Name())
}

// A slip of a flag could name a key, so no command replaces a file of another kind than it writes.

// writeDocument never replaces a file. A crash leaves the new one whole or empty, since a part might pass for the whole.
func writeDocument(path string, data []byte) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, durable.ModeFor(0o644))
	if err != nil {
		return fmt.Errorf("%w; choose another --out", err)
	}
	if err = errors.Join(file.Close(), durable.WriteFile(vfs.Default, path, data), durable.SyncFile(vfs.Default, path)); err != nil {
		_ = errors.Join(os.Remove(path), os.Remove(path+durable.TemporarySuffix))
	}
	return err
}

// writeOverItsKind writes one of package ledger's formats, which begin with a mark and then their version.
func writeOverItsKind(path string, data []byte) error {
	const markBytes = 3
	if err := mayReplace(path, string(data[:markBytes])); err != nil {
		return err
	}
	return durable.Overwrite(path, data, 0o644)
}

// mayReplace fails if there is a file at path that holds something, and begins in none of these ways.
func mayReplace(path string, beginnings ...string) error {
	if info, err := os.Stat(path); err != nil || !info.Mode().IsRegular() || info.Size() == 0 {
		return nil //nolint:nilerr // there is nothing to lose, or the write will say what is wrong
	}
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	start, err := io.ReadAll(io.LimitReader(file, 64))
	if err == nil && !slices.ContainsFunc(beginnings, func(b string) bool { return strings.HasPrefix(string(start), b) }) {
		err = fmt.Errorf("%s exists and is another kind of file, perhaps a key; choose another name", path)
	}
	return err
}
