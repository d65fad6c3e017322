package gateway

import (
	"cmp"
	"flag"
	"fmt"
	"maps"
	"net/http"
	"net/http/httptest"
	"os"
	"path"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/client/api"
)

const referenceFile = "../../docs/reference/api-calls.md"

var update = flag.Bool("update", false, "write "+referenceFile+" anew")

const referenceOpening = `# Every call of the HTTP API

[The API's page](api.md) explains statuses, waits and errors, and [the examples](api-examples.md) show real requests and replies.
Hashes, keys and raw bytes are hex, and amounts are decimal strings. Every call takes the header ` + "`Quillway-Seen`" + `, and every error is
a [Problem](#problem). An optional field is left out when it does not apply.

The fields of accounts, transfers and the status are below. Those of any other type are in [package api](../../client/api), and in a gateway's description.
This page is made from that description, ` + "`/openapi.json`, by `go test ./internal/gateway -run Reference -update`." + `
`

// A described is as much of an OpenAPI schema as the reference shows.
type described struct {
	Ref         string `json:"$ref"`
	Type        any
	Description string
	Enum        []any
	Default     any
	Maximum     uint64
	Items       *described
	Required    []string
	Properties  map[string]described
}

// reach adds the names of the types that d is made of.
func (d described) reach(schemas map[string]described, reached map[string]bool) {
	if name := path.Base(d.Ref); d.Ref != "" && !reached[name] {
		reached[name] = true
		for _, field := range schemas[name].Properties {
			field.reach(schemas, reached)
		}
	}
	if d.Items != nil {
		d.Items.reach(schemas, reached)
	}
}

// kind names d's type, with a link to its section if it is shown.
func (d described) kind(shown map[string]bool) string {
	switch name := path.Base(d.Ref); {
	case shown[name]:
		return fmt.Sprintf("[%s](#%s)", name, strings.ToLower(name))
	case d.Ref != "":
		return "`api." + name + "`"
	case d.Items != nil:
		return "list of " + d.Items.kind(shown)
	case d.Enum != nil:
		return "`" + strings.ReplaceAll(strings.Trim(fmt.Sprint(d.Enum), "[]"), " ", "`, `") + "`"
	}
	kind := fmt.Sprint(d.Type)
	if d.Maximum != 0 {
		kind += fmt.Sprintf(", at most %d", d.Maximum)
	}
	if d.Default != nil {
		kind += fmt.Sprintf(", `%v` by default", d.Default)
	}
	return kind
}

func TestTheReferenceExplainsEveryCallAndField(t *testing.T) {
	t.Parallel()
	type body struct {
		Content map[string]struct{ Schema described }
	}
	description := as[struct {
		Paths map[string]map[string]struct {
			Summary, Description string
			Parameters           []struct {
				Name, In, Description string
				Schema                described
			}
			RequestBody body
			Responses   map[string]body
		}
		Components struct{ Schemas map[string]described }
	}](newWorld(t).open().get("/openapi.json"))

	shown := map[string]bool{"Problem": true, "Hole": true}
	for route, calls := range description.Paths {
		for _, call := range calls {
			if strings.HasPrefix(route, "/v1/accounts") || strings.HasPrefix(route, "/v1/transfers") || route == "/v1/status" {
				call.RequestBody.Content[jsonType].Schema.reach(description.Components.Schemas, shown)
				call.Responses["200"].Content[jsonType].Schema.reach(description.Components.Schemas, shown)
			}
		}
	}
	entry := func(owner, name, kind, meaning string) string {
		assert.NotEmpty(t, meaning, "give %s of %s a doc tag", name, owner)
		return fmt.Sprintf("- `%s` (%s): %s\n", name, kind, meaning)
	}
	type parameter struct{ name, entry string }
	var calls []string
	taken := map[string][]parameter{}
	uses := map[parameter]int{}
	for _, route := range slices.Sorted(maps.Keys(description.Paths)) {
		for _, method := range slices.Sorted(maps.Keys(description.Paths[route])) {
			call := description.Paths[route][method]
			opening := fmt.Sprintf("\n### %s %s\n\n%s", strings.ToUpper(method), route, strings.TrimSpace(call.Summary+" "+call.Description))
			if sent := call.RequestBody.Content[jsonType].Schema; sent.Ref != "" {
				opening += fmt.Sprintf(" Body: %s.", sent.kind(shown))
			}
			if reply := call.Responses["200"].Content[jsonType].Schema; reply.Ref != "" {
				opening += fmt.Sprintf(" Reply: %s.", reply.kind(shown))
			}
			calls = append(calls, opening)
			for _, p := range call.Parameters {
				if p.Name != api.SeenHeader {
					kind := p.Schema.kind(shown) + map[string]string{"header": ", in a header"}[p.In]
					one := parameter{p.Name, entry(route, p.Name, kind, cmp.Or(p.Description, p.Schema.Description))}
					taken[opening] = append(taken[opening], one)
					uses[one]++
				}
			}
		}
	}

	const many = 4
	shared := map[string]string{} // by name, so a name has one shared meaning at most
	listed := ""
	for _, opening := range calls {
		var names []string
		own := ""
		for _, p := range taken[opening] {
			if uses[p] >= many && cmp.Or(shared[p.name], p.entry) == p.entry {
				shared[p.name] = p.entry
				names = append(names, "`"+p.name+"`")
			} else {
				own += p.entry
			}
		}
		if names != nil {
			opening += " Takes " + strings.Join(names, ", ") + "."
		}
		listed += strings.TrimRight(opening+"\n\n"+own, "\n") + "\n"
	}

	page := new(strings.Builder)
	page.WriteString(referenceOpening + "\n## Parameters that many calls take\n\n")
	for _, name := range slices.Sorted(maps.Keys(shared)) {
		page.WriteString(shared[name])
	}
	page.WriteString("\n## Calls\n" + listed + "\n## Bodies and replies\n")
	firstWith := map[[2]string]string{} // by a field's name and meaning
	for _, name := range slices.Sorted(maps.Keys(description.Components.Schemas)) {
		schema := description.Components.Schemas[name]
		section := "\n### " + name + "\n\n"
		for _, key := range slices.Sorted(maps.Keys(schema.Properties)) {
			field := schema.Properties[key]
			kind := field.kind(shown)
			if rest, isAmount := strings.CutPrefix(field.Description, "An amount, in decimal. "); isAmount {
				kind, field.Description = "decimal string", rest
			}
			const long = 60
			if first := firstWith[[2]string{key, field.Description}]; first == "" && shown[name] {
				firstWith[[2]string{key, field.Description}] = name
			} else if first != "" && len(field.Description) > long {
				field.Description = fmt.Sprintf("As in [%s](#%s).", first, strings.ToLower(first))
			}
			section += entry(name, key, kind+map[bool]string{false: ", optional"}[slices.Contains(schema.Required, key)], field.Description)
		}
		if shown[name] {
			page.WriteString(section)
		}
	}

	if *update {
		require.NoError(t, os.WriteFile(referenceFile, []byte(page.String()), 0o644))
	}
	written, err := os.ReadFile(referenceFile)
	require.NoError(t, err)
	require.True(t, string(written) == page.String(), "the API has changed; run go test ./internal/gateway -run Reference -update")
}

// A reader that met a description half stored could get a wrong reply. The race detector sees that far more often.
func TestTheFirstReadersOfTheDescriptionAllGetItWhole(t *testing.T) {
	t.Parallel()
	mux := newWorld(t).open().mux
	for _, target := range []string{"/openapi.json", "/openapi-3.0.json", "/openapi.yaml", "/openapi-3.0.yaml"} {
		var replies [4]*httptest.ResponseRecorder
		var readers sync.WaitGroup
		for i := range replies {
			replies[i] = httptest.NewRecorder()
			readers.Go(func() {
				mux.ServeHTTP(replies[i], httptest.NewRequestWithContext(t.Context(), http.MethodGet, target, nil))
			})
		}
		readers.Wait()
		require.Contains(t, replies[0].Body.String(), "/v1/transfers/batch", target)
		for _, reply := range replies {
			require.Equal(t, "application/openapi+"+path.Ext(target)[1:], reply.Header().Get("Content-Type"))
			require.Equal(t, replies[0].Body.String(), reply.Body.String())
		}
	}
}
