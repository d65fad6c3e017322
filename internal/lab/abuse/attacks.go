package abuse

import (
	"bufio"
	"bytes"
	"crypto/ed25519"
	"crypto/tls"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"slices"
	"strings"
	"time"

	"golang.org/x/net/http2"

	"github.com/tallyport/quillway/client/api"
	"github.com/tallyport/quillway/internal/lab/web"
	"github.com/tallyport/quillway/internal/pool"
	"github.com/tallyport/quillway/internal/sys/wait"
	"github.com/tallyport/quillway/ledger"
)

const (
	longWait   = "?wait=final&timeout=10m"
	wideWindow = 1 << 30
)

// Attacks are all that are known on the API.
var Attacks []Attack

func init() {
	Attacks = []Attack{
		{"padded-waits", paddedWaits}, {"countless-waits", countlessWaits}, {"greedy-streams", greedyStreams}, {"forgeries", forgeries},
		{"costly-reads", costlyReads}, {"every-connection", everyConnection}, {"slow-requests", slowRequests}, {"untaken-replies", untakenReplies},
		{"protocol-floods", protocolFloods}, {"dust", futureNoncesAndDust}, {"falling-nonces", fallingNonces},
		{"parked-waits", parkedWaits}, {"replayed-hellos", replayedHellos},
	}
}

func single(t ledger.Transfer, query string) request {
	return request{path: "/v1/transfers" + query, body: fmt.Appendf(nil, `{"transfer":"%x"}`, []byte(t))}
}

func batch(texts []string, query string) request {
	body, _ := json.Marshal(api.BatchRequest{Transfers: texts}) // strings cannot fail
	return request{path: "/v1/transfers/batch" + query, body: body}
}

func (a *attacker) oldID() string { return a.old.ID(a.Genesis.ChainID()).String() }

// paddedWaits are somebody's old transfer, with megabytes of spaces or thousands of empty strings.
func paddedWaits(a *attacker) {
	padded := batch([]string{hex.EncodeToString(a.old)}, longWait)
	padded.body = append(padded.body, bytes.Repeat([]byte(" "), 8<<20-len(padded.body))...)
	a.hammer(45, padded)
	empty := make([]string, api.MaxBatch)
	empty[0] = hex.EncodeToString(a.old)
	a.hammer(300, batch(empty, longWait))
}

// countlessWaits are for a transfer that does not exist.
func countlessWaits(a *attacker) {
	a.flood(300_000, wideWindow, true, request{path: "/v1/transfers/" + strings.Repeat("ab", 32) + longWait})
}

// parkedWaits fill a gateway's memory evenly from every address, and then do next to nothing. Each keeps a
// long token, which compression makes one byte on the wire. A longer one would make its connection count
// as three, and so fill the connections before the memory.
func parkedWaits(a *attacker) {
	const enough = 72_000
	parked := request{path: "/v1/transfers/" + strings.Repeat("ab", 32) + longWait, header: "0000000000000000-." + strings.Repeat("a", 2400)}
	connections := max(len(a.sources), a.scaled(enough)/streamsPerConn+1)
	a.repeatExactly(connections, a.overHTTP2(wideWindow, func(c *rawConn) error {
		c.pause = time.Second
		return c.keepOpen(a.scaled(enough)/connections+1, true, parked)
	}))
}

// replayedHellos send one TLS hello again and again, and hang up. They do no cryptography.
func replayedHellos(a *attacker) {
	const workers, pause = 100, 20 * time.Millisecond // up to 5,000 a second
	if !a.secure {
		a.heard.Add(1) // a target in cleartext has no handshakes to flood
		return
	}
	var hello tape
	_ = tls.Client(&hello, &tls.Config{ServerName: "gateway", CurvePreferences: []tls.CurveID{tls.X25519}}).Handshake() // it gets no answer
	a.repeat(workers, func() error {
		defer wait.For(a.ctx, pause)
		return a.connected("", func(conn net.Conn) error {
			_, err := conn.Write(hello.written)
			if a.heard.Load() == 0 {
				n, _ := conn.Read(make([]byte, 1))
				a.heard.Add(int64(n))
			}
			return err
		})
	})
}

// A tape records what is written to it, and never answers.
type tape struct {
	net.Conn
	written []byte
}

func (t *tape) Write(data []byte) (int, error) {
	t.written = append(t.written, data...)
	return len(data), nil
}

func (*tape) Read([]byte) (int, error) { return 0, io.EOF }

// greedyStreams name a busy account a thousand times, or a thousand accounts from the first block on.
func greedyStreams(a *attacker) {
	const most = 1000
	var all []string
	for _, key := range a.busy[:min(len(a.busy), most)] {
		all = append(all, key.String())
	}
	repeated := request{path: "/v1/events?account=" + strings.Join(slices.Repeat(all[:1], most), ",")}
	a.hammer(20, repeated, request{path: "/v1/events?from=1&account=" + strings.Join(all, ",")})
	a.flood(20_000, wideWindow, true, request{path: "/v1/events"})
}

// forgeries are the same bad signatures again and again: alone, in batches, and on a confirmed transfer.
func forgeries(a *attacker) {
	a.hammer(40, a.forgedBatches...)
	a.flood(5000, wideWindow, true, a.forgedSingles...)
}

// prepareForgeries comes before any attack, since beside the others it takes most of a scene.
func (t *Target) prepareForgeries() {
	forge := func(transfer ledger.Transfer) ledger.Transfer {
		transfer = bytes.Clone(transfer)
		transfer[len(transfer)-ed25519.SignatureSize/2] ^= 1 // still a scalar, so it takes the whole check to tell
		return transfer
	}
	var texts []string
	var forged ledger.Transfer
	for nonce := range uint64(1024) {
		payment := ledger.Payment{To: t.busy[0], Amount: 1, Fee: t.Genesis.Settings.MinFee, Nonce: 10_000 + nonce}
		forged = forge(payment.Sign(t.Genesis.ChainID(), ledger.DevKey(t.Account)))
		texts = append(texts, hex.EncodeToString(forged))
	}
	copied := slices.Repeat([]string{hex.EncodeToString(forge(t.old))}, api.MaxBatch)
	t.forgedBatches = []request{batch(slices.Repeat(texts, api.MaxBatch/len(texts)), ""), batch(copied, "")}
	t.forgedSingles = []request{single(forged, ""), single(forge(t.old), "")}
}

// dearReads are the reads that cost a gateway the most disk, processor time and memory.
func (a *attacker) dearReads() (reads []request) {
	busy := "/v1/accounts/" + a.busy[0].String()
	for _, path := range []string{
		busy + "/transfers?limit=1000", busy + "/transfers?limit=1000&order=oldest", busy + "/transfers?memo=ff", busy + "/receipts", busy + "?proof=true",
		"/v1/blocks?limit=1000", fmt.Sprintf("/v1/blocks/%d?transfers=true", a.oldHeight), "/v1/transfers/" + a.oldID() + "/receipt", "/v1/tenures?limit=1000", "/openapi.json",
	} {
		reads = append(reads, request{path: path})
	}
	return reads
}

func costlyReads(a *attacker) {
	a.hammer(100, a.dearReads()...)
	a.flood(2000, wideWindow, true, a.dearReads()...)
}

// everyConnection opens more than the target takes, and says nothing on them, or never finishes.
func everyConnection(a *attacker) {
	a.repeat(a.MaxConnections*3/4, func() error { return a.connected("", func(conn net.Conn) error { return a.linger(conn, "") }) })
	a.repeat(a.MaxConnections*3/4, func() error {
		return a.connected("http/1.1", func(conn net.Conn) error { return a.linger(conn, "GET / HTTP/1.1\r\n"+strings.Repeat("a:\r\n", 100)) })
	})
}

func (a *attacker) linger(conn net.Conn, opening string) error {
	a.heard.Add(1)
	_, _ = io.WriteString(conn, opening)
	_, _ = io.Copy(io.Discard, conn)
	wait.For(a.ctx, time.Second)
	return nil
}

// slowRequests never finish their bodies, or send a token from the future.
func slowRequests(a *attacker) {
	a.flood(20_000, wideWindow, false, request{path: "/v1/transfers/batch", body: make([]byte, 32<<10)})
	ahead := request{path: "/v1/accounts/" + a.busy[0].String() + "/transfers?limit=1000", header: fmt.Sprintf("%016x-", 1<<30)}
	a.flood(20_000, wideWindow, true, ahead)
}

// untakenReplies ask for much and take none of it, by closing HTTP/2's windows or by not reading.
func untakenReplies(a *attacker) {
	a.flood(10_000, 0, true, append(a.dearReads(), request{path: "/v1/events?from=1"})...)
	a.repeat(100, func() error {
		return a.connected("http/1.1", func(conn net.Conn) error {
			for {
				_, err := io.WriteString(conn, "GET /openapi.json HTTP/1.1\r\nHost: gateway\r\n\r\n")
				if err != nil {
					return err
				}
			}
		})
	})
}

// protocolFloods make no request that is ever answered.
func protocolFloods(a *attacker) {
	forever := func(write func(*rawConn) error) func(*rawConn) error {
		return func(c *rawConn) (err error) {
			for err == nil {
				err = write(c)
			}
			return err
		}
	}
	a.raw(2, wideWindow, forever(func(c *rawConn) error { return c.WritePing(false, [8]byte{}) }))
	a.raw(2, wideWindow, forever(func(c *rawConn) error { return c.WriteSettings() }))
	a.raw(4, wideWindow, forever(func(c *rawConn) error {
		_ = c.open(request{path: "/v1/blocks?limit=1000"}, true)
		return c.WriteRSTStream(c.lastID, http2.ErrCodeCancel)
	}))
	a.raw(200, wideWindow, func(c *rawConn) error { // headers that never end, each byte of them a field
		const acceptEncoding = 0x90
		_ = c.WriteHeaders(http2.HeadersFrameParam{StreamID: 1, BlockFragment: bytes.Repeat([]byte{acceptEncoding}, 1500)})
		_ = c.output.Flush()
		<-c.gone
		return errGone
	})
	a.repeat(4, func() error { return a.connected("h2", func(net.Conn) error { return nil }) }) // handshakes
}

// futureNoncesAndDust has a funded account try to fill the outbox with transfers that cannot execute,
// and to make accounts for less than the reserve.
func futureNoncesAndDust(a *attacker) {
	const piece, firstNonce = 2048, 1000
	settings, key := a.Genesis.Settings, ledger.DevKey(a.Account)
	payment := ledger.Payment{To: a.busy[0], Amount: 1, Fee: settings.MinFee, Nonce: firstNonce}
	a.workers.Go(func() {
		for a.ctx.Err() == nil && a.failure == nil {
			_ = a.connected("http/1.1", func(conn net.Conn) error { // another connection follows if it fails
				input, reply := bufio.NewReader(conn), new(bytes.Buffer)
				newKey, _, _ := ed25519.GenerateKey(nil) // it never fails
				dust := ledger.Payment{To: ledger.Key(newKey), Amount: 1, Fee: settings.MinFee}
				_, err := a.ask(conn, input, single(dust.Sign(a.Genesis.ChainID(), key), ""), reply)
				if err == nil && settings.Reserve > 1 && strings.Contains(reply.String(), `"status":"pending"`) {
					a.failure = fmt.Errorf("a payment of 1 to a new account was taken: %s", reply)
				}
				texts := make([]string, a.scaled(piece))
				for i := range texts {
					payment.Nonce++
					texts[i] = hex.EncodeToString(payment.Sign(a.Genesis.ChainID(), key))
				}
				_, err = a.ask(conn, input, batch(texts, ""), io.Discard)
				return err
			})
			wait.For(a.ctx, time.Duration((1-a.Size)*float64(retryAfter)))
		}
	})
}

// fallingNonces has a stranger with no account, and a wallet with one, queue all the transfers that they may behind a
// gap, highest nonce first. They all expire in one block, so nobody pays a fee. The attack has begun once they have.
func fallingNonces(a *attacker) {
	const timeToSend = 8 * time.Second
	_, stranger, _ := ed25519.GenerateKey(nil) // it never fails
	for _, key := range []ed25519.PrivateKey{stranger, ledger.DevKey(a.Account + 1)} {
		life := time.Duration(a.scaled(int(timeToSend))) + 2*a.Genesis.BlockInterval()
		a.repeatExactly(1, func() error { return a.queueAndLetExpire(key, &life) })
	}
}

// queueAndLetExpire lengthens the transfers' life if they all expired before they came.
func (a *attacker) queueAndLetExpire(key ed25519.PrivateKey, life *time.Duration) error {
	const piece = 4096
	began := time.Now()
	var status api.Status
	err := web.Read(a.ctx, a.URL+"/v1/status", &status)
	if err != nil {
		return err
	}
	payment := ledger.Payment{To: a.busy[0], Amount: 1, Fee: a.Genesis.Settings.MinFee, Nonce: uint64(a.scaled(pool.MaxNonceAhead - 1))}
	payment.ValidUntil = status.Height + 1 + uint64(*life/a.Genesis.BlockInterval())
	var reached bool
	// A gateway that is busy with other attacks may refuse a piece, or close its connection.
	for payment.Nonce > 0 && time.Since(began) < *life && a.ctx.Err() == nil {
		var texts []string
		for ; payment.Nonce > 0 && len(texts) < piece; payment.Nonce-- {
			texts = append(texts, hex.EncodeToString(payment.Sign(a.Genesis.ChainID(), key)))
		}
		_ = a.connected("http/1.1", func(conn net.Conn) error {
			var reply bytes.Buffer
			_, err := exchange(conn, bufio.NewReader(conn), a.host, batch(texts, ""), &reply)
			reached = reached || strings.Contains(reply.String(), `"status":"pending"`) || strings.Contains(reply.String(), api.CodeOverloaded)
			return err
		})
	}
	if reached {
		a.queued.Store(true)
	} else {
		*life = min(2**life, time.Minute)
	}
	for status.Height <= payment.ValidUntil && wait.For(a.ctx, retryAfter) {
		_ = web.Call(a.ctx, a.URL+"/v1/status", nil, &status) // it asks again
	}
	if reached && status.Height > payment.ValidUntil {
		a.heard.Add(1)
	}
	return nil
}
