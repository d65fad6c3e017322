package main

// With --private: a private network, written from docs/reference/formats.md alone. The check's own clients read as a follower,
// and the shipped wallets with their own keys.

import (
	"bytes"
	"crypto/aes"
	"crypto/ed25519"
	"fmt"
	"io"
	"net"
	"net/http"
	"path/filepath"
	"slices"
	"strings"
	"time"
)

const (
	follower = 9_000_000_000
	outsider = 90 // a customer whom nobody pays, and who pays nobody
)

func init() {
	checks = append(checks, struct{ name, promises, says string }{"private", "E450", "on a private network, strangers and customers read nothing of others'"})
}

func signPass(chain hash, key int, wide byte) string {
	account := devAccount(key)
	terms := slices.Concat(account[:], u64(uint64(time.Now().Add(time.Hour).UnixMilli())), make([]byte, 4), []byte{wide}, make([]byte, 5))
	return fmt.Sprintf("%x%x", terms, ed25519.Sign(devKey(key), slices.Concat([]byte("quillway/pass/v1"), chain[:], terms)))
}

func (cl *client) showPass(request *http.Request) {
	if cl.pass != "" {
		request.Header.Set("Quillway-Pass", cl.pass)
	}
}

// saltedLeaf is the hash of the leaf that begins at a position.
func saltedLeaf(data [384]byte, first int) hash {
	secret := sum([]byte("quillway/dev/salts"))
	cipher, err := aes.NewCipher(secret[:])
	fatal(err)
	var level []hash
	for i := range 8 {
		salt := append(u64(uint64(first+i)), u64(0)...)
		cipher.Encrypt(salt, salt)
		level = append(level, sum(data[48*i:][:48], salt))
	}
	for ; len(level) > 1; level = level[2:] {
		level = append(level, sum(level[0][:], level[1][:]))
	}
	return level[0]
}

// provenLeaf is the hash that a proof's leaf stands for, in either form.
func provenLeaf(data []byte, position uint64, private bool) hash {
	slot := func(d uint64) []byte { return data[48*(position%8^d):][:48] }
	if must(private == (string(slot(2)[32:]) == "\xffquillway/hidden"), "its leaf has the other network's form"); !private {
		return sum(data)
	}
	must(bytes.Equal(slices.Concat(slot(3), slot(4)[32:], slot(5), slot(6), slot(7)), make([]byte, 4*48+16)), "its leaf shows a neighbour")
	top := sum(slot(0), slot(1)[32:])
	for d := uint64(1); d < 8; d *= 2 {
		if position&d != 0 {
			top = sum(slot(d)[:32], top[:])
		} else {
			top = sum(top[:], slot(d)[:32])
		}
	}
	return top
}

// nearby is a gateway's URL for the shipped clients, which send passes in the clear only to their own machine.
func (c *cluster) nearby(g *node) string {
	if !c.options.Private {
		return g.url()
	}
	return "http://127.0.0.1:80" + g.ip[strings.LastIndex(g.ip, ".")+1:]
}

func (c *cluster) forward(g *node) {
	listener, err := net.Listen("tcp", strings.TrimPrefix(c.nearby(g), "http://"))
	fatal(err)
	go func() {
		for {
			near, err := listener.Accept()
			fatal(err)
			go func() {
				defer near.Close()
				if far, err := net.Dial("tcp", strings.TrimPrefix(g.url(), "http://")); err == nil {
					go func() { io.Copy(far, near); far.Close() }()
					io.Copy(near, far)
				}
			}()
		}
	}()
}

// admitPartner makes the unlisted gateway a follower, until when it stays at block 0.
func (c *cluster) admitPartner(e *episode) {
	each(c.front, c.forward)
	e.change(0, func() {}, "settings", "propose", "--add-follower", filepath.Join(c.partner.dir, "gateway.toml"))
	c.switching.Wait()
}

// pry asks for others' accounts and transfers, with no pass or with the outsider's.
func (cl *client) pry() {
	t := pick(&settled.paid)
	if t == nil {
		return
	}
	own := devAccount(outsider)
	account, id := "/v1/accounts/"+t.from().String(), "/v1/transfers/"+t.id(cl.chain).String()
	paths := []string{account, account + "?allow_stale=true&proof=true", account + "/transfers", account + "/receipts", account + "/opening", id, id + "/receipt",
		fmt.Sprintf("%s?account=%s", id, own), fmt.Sprintf("%s/receipt?wait=final&timeout=100ms&account=%s", id, own), "/v1/currencies",
		fmt.Sprintf("/v1/blocks/%d?transfers=true", cl.someHeight()), fmt.Sprintf("/v1/blocks/%d/transfers", cl.someHeight())}
	cl.tokenless, cl.pass = true, []string{"", signPass(cl.chain, outsider, 1)}[cl.rand.IntN(2)]
	cl.get("run:pry", paths[cl.rand.IntN(len(paths))])
}
