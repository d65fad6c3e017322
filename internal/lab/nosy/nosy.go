// Package nosy calls every route of a gateway, and looks in the replies for what a private network should have kept from it.
// The routes and their parameters come from /openapi.json, so a new one is walked too, or fails the walk until it can be.
package nosy

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/tallyport/quillway/client/api"
	"github.com/tallyport/quillway/internal/sys/wait"
)

// A Walk says what to ask for, and what not to find.
type Walk struct {
	Gateway  string
	Accounts []string // the first is the victim
	IDs      []string
	Ref      string              // of one of the accounts
	Height   uint64              // of a block that has paid the victim
	More     map[string][]string // values of other parameters
	Secrets  []string
	Timeout  time.Duration // for each request
}

// An Operation is a route as the gateway describes it.
type Operation struct {
	Method, Path, OperationID string
	Parameters                []struct {
		Name, In string
		Required bool
		Schema   struct{ Type any }
	}
}

// Operations lists the gateway's.
func (w Walk) Operations(ctx context.Context) (all []Operation, _ error) {
	var description struct {
		Paths map[string]map[string]Operation
	}
	text, err := w.fetch(ctx, http.MethodGet, "/openapi.json", "")
	if err == nil {
		err = json.Unmarshal(text, &description)
	}
	for path, methods := range description.Paths {
		for method, op := range methods {
			op.Method, op.Path = strings.ToUpper(method), path
			all = append(all, op)
		}
	}
	return all, err
}

// With shows a pass, which may be empty. It returns, by the id of each operation that gave a secret away, a request that did.
func (w Walk) With(ctx context.Context, pass string) (map[string]string, error) {
	leaks := map[string]string{}
	return leaks, w.Each(ctx, pass, func(op Operation, target string, reply []byte) {
		if i := slices.IndexFunc(w.Secrets, func(secret string) bool { return bytes.Contains(reply, []byte(secret)) }); i >= 0 {
			leaks[op.OperationID] = target + " shows " + w.Secrets[i]
		}
	})
}

// Each makes every request with a pass, which may be empty.
func (w Walk) Each(ctx context.Context, pass string, visit func(op Operation, target string, reply []byte)) error {
	operations, err := w.Operations(ctx)
	if err != nil {
		return err
	}
	for _, op := range operations {
		targets, err := w.targets(op)
		if err != nil {
			return err
		}
		for _, target := range targets {
			reply, err := w.fetch(ctx, op.Method, target, pass)
			if err != nil {
				return err
			}
			visit(op, target, reply)
		}
	}
	return nil
}

// targets has every combination of the values that the walk knows.
func (w Walk) targets(op Operation) ([]string, error) {
	height := []string{fmt.Sprint(w.Height)}
	values := map[string][]string{
		"address": w.Accounts, "account": w.Accounts, "accounts": {strings.Join(w.Accounts, ",")}, "id": w.IDs, "ref": {w.Ref},
		"height": height, "from": height, "nonce": {strings.Repeat("11", 32)}, "to": {fmt.Sprint(w.Height + 1)},
	}
	maps.Copy(values, w.More)
	targets := []string{op.Path + "?"}
	for _, p := range op.Parameters {
		choices := values[p.Name]
		if p.Schema.Type == "boolean" {
			choices = []string{"true"}
		} else if choices == nil && p.Required {
			return nil, fmt.Errorf("give the walk a value for %s of %s", p.Name, op.Path)
		}
		var more []string
		for _, target := range targets {
			for _, value := range choices {
				if p.In == "path" {
					more = append(more, strings.Replace(target, "{"+p.Name+"}", value, 1))
				} else {
					more = append(more, target+p.Name+"="+value+"&")
				}
			}
		}
		if p.Required {
			targets = nil
		}
		targets = append(targets, more...)
	}
	return targets, nil
}

// fetch returns a reply's body, or as much of a stream as tells of its first block. It outwaits a gateway that is busy, since
// a refusal for that would hide a leak.
func (w Walk) fetch(ctx context.Context, method, target, pass string) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, w.Timeout)
	defer cancel()
	for {
		var body io.Reader
		if method == http.MethodPost {
			body = strings.NewReader(fmt.Sprintf(`{"accounts":[%q]}`, w.Accounts[0]))
		}
		request, err := http.NewRequestWithContext(ctx, method, w.Gateway+target, body)
		if err != nil {
			return nil, err
		}
		request.Header.Set(api.PassHeader, pass)
		response, err := http.DefaultClient.Do(request)
		if err != nil {
			return nil, err
		}
		var read, line []byte
		for lines := bufio.NewReader(response.Body); err == nil && string(line) != "event: block\n"; read = append(read, line...) {
			line, err = lines.ReadBytes('\n')
		}
		_ = response.Body.Close() // it was only read
		var problem api.Problem
		if err != nil && !errors.Is(err, io.EOF) {
			return nil, fmt.Errorf("%s: %w", target, err)
		} else if json.Unmarshal(read, &problem) != nil || problem.Code != api.CodeBehind && problem.Code != api.CodeOverloaded {
			return read, nil
		} else if !wait.For(ctx, 100*time.Millisecond) {
			return nil, fmt.Errorf("%s: %w", target, &problem)
		}
	}
}
