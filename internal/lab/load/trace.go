package load

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"slices"
	"strconv"
	"strings"

	"github.com/tallyport/quillway/internal/lab/fault"
	"github.com/tallyport/quillway/internal/lab/history"
)

// maxTraceMs keeps a trace's times far from overflow. It is over a year.
const maxTraceMs = 1 << 35

// A traceLine is one line of a trace. A fault's parameters are its other fields.
type traceLine struct {
	AtMs    float64 `json:"at_ms"`
	Op      string  `json:"op"`
	From    uint64  `json:"from"`
	To      uint64  `json:"to"`
	Amount  uint64  `json:"amount"`
	Nonce   uint64  `json:"nonce"`
	Account any     `json:"account"` // a censor fault may name it by address
	Via     uint32  `json:"via"`
	Client  *uint64 `json:"client"`
	Kind    string  `json:"kind"`
}

// tracePlan reads the whole trace once, so that a bad line stops the load before it begins.
func tracePlan(path string, faultsAllowed bool) (plan, error) {
	plan := func(yield func(second, error) bool) {
		if err := readTrace(path, faultsAllowed, func(s second) bool { return yield(s, nil) }); err != nil {
			yield(second{}, err)
		}
	}
	return plan, readTrace(path, faultsAllowed, func(second) bool { return true })
}

func readTrace(path string, faultsAllowed bool, yield func(second) bool) error {
	file, err := os.Open(path)
	if err != nil {
		return fmt.Errorf("open the trace: %w", err)
	}
	defer file.Close()

	var s second
	lines := bufio.NewScanner(file)
	for number := 1; lines.Scan(); number++ {
		if len(bytes.TrimSpace(lines.Bytes())) == 0 {
			continue
		}
		o, err := parseTraceLine(lines.Bytes())
		switch {
		case err != nil:
			return fmt.Errorf("%s, line %d: %w", path, number, err)
		case o.atUs < s.endUs:
			return fmt.Errorf("%s, line %d: it is earlier than the line before; sort the trace by at_ms", path, number)
		case o.kind == history.OpFault && !faultsAllowed:
			return fmt.Errorf("%s, line %d: a fault needs a devnet on this machine; give --dir", path, number)
		}
		if o.atUs/secondUs != s.endUs/secondUs {
			if !yield(s) {
				return nil
			}
			s.ops = nil
		}
		s.ops, s.endUs = append(s.ops, o), o.atUs
	}
	if err := lines.Err(); err != nil {
		return fmt.Errorf("read %s: %w", path, err)
	}
	yield(s)
	return nil
}

func parseTraceLine(text []byte) (op, error) {
	var line traceLine
	if err := json.Unmarshal(text, &line); err != nil {
		return op{}, err
	}
	if line.AtMs < 0 || line.AtMs > maxTraceMs {
		return op{}, errors.New("at_ms is out of range")
	}
	o := op{kind: line.Op, atUs: int64(math.Round(line.AtMs * 1000)), via: int(line.Via)}
	if line.Client != nil {
		o.client = strconv.FormatUint(*line.Client, 10)
	}
	switch line.Op {
	case history.OpTransfer:
		o.from, o.to, o.amount, o.nonce, o.batched = line.From, line.To, line.Amount, line.Nonce, true
		o.submitter = o.from
	case history.OpRead:
		index, ok := line.Account.(float64)
		if !ok || index < 0 || index > 1<<53 || index != math.Trunc(index) {
			return op{}, errors.New("a read needs an account, as a devnet index")
		}
		o.from = uint64(index)
	case history.OpJunk:
		if !slices.Contains(junkKinds, line.Kind) {
			return op{}, fmt.Errorf("junk of kind %q is unknown; use one of %s", line.Kind, strings.Join(junkKinds, ", "))
		}
		o.name, o.from, o.to, o.amount = line.Kind, line.From, firstUnfunded+rand.Uint64N(firstUnfunded), 1
		o.nonce = line.Nonce
		if line.Kind == junkUnfundable {
			o.from = o.to + 1
		}
	case history.OpFault:
		spec, err := parseFault(text)
		o.name, o.fault = line.Kind, spec
		return o, err
	default:
		return op{}, fmt.Errorf("op %q is unknown; use transfer, read, junk or fault", line.Op)
	}
	return o, nil
}

// parseFault refuses unknown fields: a misspelt one would quietly make another fault.
func parseFault(text []byte) (*fault.Spec, error) {
	var line struct {
		fault.Spec
		AtMs float64 `json:"at_ms"`
		Op   string  `json:"op"`
	}
	decoder := json.NewDecoder(bytes.NewReader(text))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(&line); err != nil {
		return nil, err
	}
	return &line.Spec, line.Check()
}

// startFault ends the run if the fault cannot be injected: figures without it would mislead.
func (r *run) startFault(ctx context.Context, o *op) {
	record, spec := r.newRecord(o), *o.fault
	record.Fault = spec.String()
	r.requests.Go(func() {
		err := r.Fault(ctx, spec)
		record.DoneUs = r.nowUs()
		if err != nil {
			record.Error = err.Error()
			r.abort(fmt.Errorf("inject the fault %s: %w", record.Kind, err))
		}
		r.record(record)
	})
}
