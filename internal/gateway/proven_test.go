package gateway

import (
	"bytes"
	"encoding/hex"
	"encoding/json"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/client/api"
	"github.com/tallyport/quillway/internal/history"
	"github.com/tallyport/quillway/ledger"
)

// accepting adds an Accept header to each request.
type accepting struct {
	http.RoundTripper
	types string
}

func (a accepting) RoundTrip(request *http.Request) (*http.Response, error) {
	request.Header.Set("Accept", a.types)
	return a.RoundTripper.RoundTrip(request)
}

func TestAReplyWithItsProofAsBytesSaysWhatItsJSONDoes(t *testing.T) {
	t.Parallel()
	s := newWorld(t).open()
	s.switchSigners()
	paid := s.pay(0, 1, 0)
	s.seal(paid)
	binary := s.settle().over(true)
	binary.client = &http.Client{Transport: accepting{binary.client.Transport, api.AttachedType}}
	for member, ask := range map[string]func(*site, string) answer{
		"proof":   func(s *site, query string) answer { return s.get("/v1/accounts/" + key(0).String() + query) },
		"receipt": func(s *site, query string) answer { return s.send(paid, query) },
		"bundle": func(s *site, query string) answer {
			return s.post("/v1/transfers/batch"+query, api.BatchRequest{Transfers: []string{hex.EncodeToString(paid)}})
		},
	} {
		got := ask(binary, "?proof=true")
		require.Equal(t, api.AttachedType, got.header.Get("Content-Type"))
		line, proof, _ := bytes.Cut(got.body, []byte("\n"))
		var reply map[string]any
		require.NoError(t, json.Unmarshal(line, &reply))
		require.Equal(t, member, reply["attached"])
		delete(reply, "attached")
		reply[member] = hex.EncodeToString(proof)
		require.Equal(t, as[map[string]any](ask(s, "?proof=true")), reply)
		require.Equal(t, jsonType, ask(binary, "").header.Get("Content-Type"), "there is no proof to attach")
	}
}

func TestAShortProofSaysWhatTheJSONDoes(t *testing.T) {
	t.Parallel()
	s := newWorld(t).open()
	s.switchSigners()
	s.seal(s.pay(0, 1, 0))
	brief := s.settle().over(true)
	brief.client = &http.Client{Transport: accepting{brief.client.Transport, api.AcceptAttached}}
	target := "/v1/accounts/" + key(0).String() + "?proof=true"

	got, want := brief.get(target), as[api.Account](s.get(target))
	require.Equal(t, api.ShortProofType, got.header.Get("Content-Type"))
	var account api.Account
	require.NoError(t, api.ReadShortProof(&account, got.body, nil))
	require.Equal(t, want, account)
	require.Equal(t, api.AttachedType, brief.get(target+"&known_settings=00").header.Get("Content-Type"), "the settings must come too")
	for _, parameter := range []string{";q=0", ";tenure=", ";tenure=0011223344556677;q=0", ";tenure=001122334455667788", ";keys=0"} {
		_, takes := takesShortProof(api.AttachedType + ", " + api.ShortProofType + parameter)
		require.False(t, takes, parameter)
	}

	proof, err := ledger.ParseShortBalanceProof(got.body, nil)
	require.NoError(t, err)
	accept := api.AcceptOffering(proof.Held().Offer(key(0)))
	require.LessOrEqual(t, len(accept), 128, "or a browser would ask permission first")
	brief.client = &http.Client{Transport: accepting{s.over(true).client.Transport, accept}}
	again := brief.get(target)
	require.Less(t, len(again.body), len(got.body)-300)
	require.NoError(t, api.ReadShortProof(&account, again.body, proof.Held()))
	require.Equal(t, want, account)
}

func TestOnlyAClientThatPrefersBytesGetsThem(t *testing.T) {
	for accept, want := range map[string]bool{
		"": false, "*/*": false, "application/*": false, jsonType: false,
		api.AttachedType: true, api.AttachedType + ", application/json;q=0.5": true,
		api.AttachedType + ";q=0.5, application/json": false, api.AttachedType + ";q=0": false,
	} {
		require.Equal(t, want, wantsBytes(accept), accept)
	}
}

func TestAShortReceiptSaysWhatTheJSONDoes(t *testing.T) {
	t.Parallel()
	s := newWorld(t).open()
	s.switchSigners()
	paid := s.pay(0, 1, 0)
	s.seal(s.pay(2, 1, 0), paid, s.pay(3, 1, 0))
	brief := s.settle().over(true)
	brief.client = &http.Client{Transport: accepting{brief.client.Transport, api.AcceptShortReceipt}}
	text, want := hex.EncodeToString(paid), as[api.Result](s.send(paid, "?proof=true"))
	verifier := ledger.NewVerifier(s.world.chain.Tip().Genesis)
	batch := func(texts ...string) answer {
		return brief.post("/v1/transfers/batch?proof=true", api.BatchRequest{Transfers: texts})
	}
	for _, got := range []answer{brief.send(paid, "?proof=true"), batch(text)} {
		require.Equal(t, api.ShortReceiptType, got.header.Get("Content-Type"))
		result, receipt, err := api.ReadShortReceipt(got.body, paid)
		require.NoError(t, err)
		result.ID, result.Receipt = want.ID, hex.EncodeToString(receipt.Bytes())
		require.Equal(t, want, result)
		_, err = verifier.Receipt(receipt)
		require.NoError(t, err)
		for cut := range got.body {
			_, err := ledger.ParseShortReceipt(got.body[:cut], paid)
			require.Error(t, err)
		}
	}
	known := brief.send(paid, "?proof=true&known_signers="+verifier.KnownSigners())
	receipt, err := ledger.ParseShortReceipt(known.body, paid)
	require.NoError(t, err)
	require.Empty(t, receipt.Switches, "the client knows them")
	require.Equal(t, api.AttachedType, batch(text, text).header.Get("Content-Type"))
	require.Equal(t, jsonType, brief.send(s.pay(0, 1, 1), "?proof=true").header.Get("Content-Type"), "it is pending")

	other := &lookup{transfer: s.pay(0, 1, 1), entry: &history.Entry{}}
	other.entry.Transfer = paid
	_, short := (&submission{takesShort: true}).shortReceipt(other, verdict{Result: want})
	require.False(t, short, "the block has other bytes than were sent")
}
