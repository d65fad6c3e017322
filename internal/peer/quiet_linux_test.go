package peer

import (
	"net"
	"reflect"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAConnectionIsQuietWhetherItIsDialledByAddressOrByName(t *testing.T) {
	listener, err := TCP{}.Listen("127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	_, port, _ := net.SplitHostPort(listener.Addr().String())
	for _, host := range []string{"127.0.0.1", "localhost"} {
		conn, err := TCP{}.Dial(t.Context(), net.JoinHostPort(host, port))
		require.NoError(t, err)
		defer conn.Close()
		if _, is := conn.(*quietConn); !is {
			require.IsType(t, &quietConn{}, reflect.ValueOf(conn).Elem().FieldByName("Conn").Interface(), host)
		}
	}
}
