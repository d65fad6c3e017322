package drill

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"strings"

	"github.com/tallyport/quillway/internal/lab/wan"
)

// InProcess runs a command of quillway inside this process, which alone can reach a simulated network. The tests set it,
// since the package of the commands imports this one.
var InProcess func(ctx context.Context, args []string, stdout, stderr io.Writer) error

// command runs quillway as an operator would, and returns its output.
func (r *Run) command(args ...string) []byte {
	output, complaints, err := r.try(r.ctx, "", args...)
	if err != nil {
		r.Must(fmt.Errorf("quillway %.200s: %w: %s", strings.Join(args, " "), err, complaints))
	}
	return output
}

// try runs quillway until it ends or the context does. In simulated time the wallet's home is that of the whole
// process, so all commands that name one must name the same.
func (r *Run) try(ctx context.Context, home string, args ...string) (output, complaints []byte, err error) {
	const homeVariable = "QUILLWAY_HOME"
	var stdout, stderr bytes.Buffer
	if wan.Simulated() == nil {
		command := exec.CommandContext(ctx, r.Net.Program(), args...)
		command.Stdout, command.Stderr = &stdout, &stderr
		if home != "" {
			command.Env = append(os.Environ(), homeVariable+"="+home)
		}
		err = command.Run()
	} else {
		if home != "" {
			err = os.Setenv(homeVariable, home)
		}
		if err = errors.Join(err, InProcess(ctx, args, &stdout, &stderr)); err != nil {
			fmt.Fprintln(&stderr, err)
		}
	}
	return stdout.Bytes(), stderr.Bytes(), err
}
