package postgres_test

import (
	"net"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/stretchr/testify/require"
)

// endsEachLogin serves connections that an administrator ends in the very packet that lets them in.
func endsEachLogin(listener net.Listener) {
	for {
		conn, err := listener.Accept()
		if err != nil {
			return
		}
		server := pgproto3.NewBackend(conn, conn)
		if _, err := server.ReceiveStartupMessage(); err == nil {
			server.Send(&pgproto3.AuthenticationOk{})
			server.Send(&pgproto3.ReadyForQuery{TxStatus: 'I'})
			server.Send(&pgproto3.ErrorResponse{Severity: "FATAL", Code: "57P01", Message: "terminating connection"})
			_ = server.Flush() // the replica says whether it heard
		}
		conn.Close()
	}
}

func TestAConnectionThatEndsAtItsLoginGivesAnErrorThatTheCallerCanCatch(t *testing.T) {
	listener := must(net.Listen("tcp", "127.0.0.1:0"))
	defer listener.Close()
	go endsEachLogin(listener)
	w := onPaper(t).startTwin("TypeScript", "DATABASE_URL=postgres://bank@"+listener.Addr().String()+"/bank?sslmode=disable")
	require.Eventually(t, func() bool { return strings.Count(w.log(), "\n") >= 3 }, patience, 10*time.Millisecond)
	require.NotContains(t, w.log(), "Unhandled 'error' event")
	require.Contains(t, w.log(), "not queryable")
}
