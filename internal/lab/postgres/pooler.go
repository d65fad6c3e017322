package postgres

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"

	"github.com/tallyport/quillway/internal/lab/child"
	"github.com/tallyport/quillway/internal/sys/wait"
)

const poolerSettings = `[databases]
* = host=127.0.0.1 port=%s
[pgbouncer]
listen_addr = 127.0.0.1
listen_port = %s
unix_socket_dir =
auth_type = scram-sha-256
auth_file = pooler.users
admin_users = quillway
pool_mode = transaction
server_login_retry = 1
logfile = pooler.log
`

// PoolerProgram returns the path of PgBouncer. Debian keeps it off the PATH of all but root.
func PoolerProgram() (string, error) {
	for _, name := range []string{"pgbouncer", "/usr/sbin/pgbouncer"} {
		if path, err := exec.LookPath(name); err == nil {
			return path, nil
		}
	}
	return "", errors.New("PgBouncer is not installed; try `apt install pgbouncer` or `brew install pgbouncer`")
}

// A Pooler is PgBouncer in transaction mode, so two statements of one connection may reach different servers.
type Pooler struct {
	front   Server // as its clients see it
	command *exec.Cmd
}

// StartPooler puts a pooler before the server. It keeps its files in the server's folder.
func (s *Server) StartPooler(ctx context.Context, port string) (*Pooler, error) {
	program, err := PoolerProgram()
	if err != nil {
		return nil, err
	}
	p := &Pooler{Server{dir: s.dir, port: port, password: s.password}, unprivileged(context.Background(), s.dir, program, "pooler.ini")}
	users := fmt.Appendf(nil, "\"quillway\" %q\n", s.password)
	if err := errors.Join(os.WriteFile(filepath.Join(s.dir, "pooler.users"), users, 0o644), p.configure(s)); err != nil {
		return nil, err
	}
	if err := child.Start(p.command); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	for wait.For(ctx, pollInterval) {
		if err = p.Tell(ctx, "SHOW VERSION"); err == nil {
			return p, nil
		}
	}
	p.Kill()
	return nil, fmt.Errorf("PgBouncer did not start: %w", errors.Join(err, ctx.Err()))
}

func (p *Pooler) configure(s *Server) error {
	return os.WriteFile(filepath.Join(p.front.dir, "pooler.ini"), fmt.Appendf(nil, poolerSettings, s.port, p.front.port), 0o644)
}

// URL is like that of a Server.
func (p *Pooler) URL(database string) string { return p.front.URL(database) }

// Tell runs a command of the pooler's console, such as PAUSE or RESUME.
func (p *Pooler) Tell(ctx context.Context, order string) error {
	command, err := p.front.command(ctx, "psql", "-X", "-c", order, p.URL("pgbouncer"))
	if err != nil {
		return err
	}
	if output, err := command.CombinedOutput(); err != nil {
		return fmt.Errorf("%s: %w: %s", order, err, output)
	}
	return nil
}

// IsPausing reports whether the pooler has heard a PAUSE, which returns only once no transaction is open.
func (p *Pooler) IsPausing() bool {
	log, err := os.ReadFile(filepath.Join(p.front.dir, "pooler.log"))
	return err == nil && bytes.Contains(log, []byte("PAUSE command issued"))
}

// PointAt sends later transactions to a standby of the first server. Clients keep their connections.
func (p *Pooler) PointAt(ctx context.Context, s *Server) error {
	if err := p.configure(s); err != nil {
		return err
	}
	return p.Tell(ctx, "RELOAD")
}

// Kill ends the pooler.
func (p *Pooler) Kill() {
	_ = p.command.Process.Kill() // it may have exited
	_ = p.command.Wait()
}
