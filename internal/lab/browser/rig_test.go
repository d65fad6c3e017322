package browser_test

import (
	"bytes"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"regexp"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/go-rod/rod"
	"github.com/go-rod/rod/lib/input"
	"github.com/go-rod/rod/lib/proto"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/internal/lab/browser"
	"github.com/tallyport/quillway/internal/lab/devnet"
	"github.com/tallyport/quillway/internal/lab/devnet/devnettest"
	"github.com/tallyport/quillway/internal/lab/fault"
)

func TestMain(m *testing.M) { devnettest.Main(m) }

var (
	laptop = browser.Screen{Width: 1280, Height: 900}
	phone  = browser.Screen{Width: 360, Height: 740, Phone: true, Dark: true}
)

// A visitor looks at a devnet's explorer. Its test fails if a script throws, if the content security
// policy has to stop anything, or if the page asks anything of another host.
type visitor struct {
	t       *testing.T
	network *devnet.Devnet
	page    *rod.Page
	site    string
}

func visit(t *testing.T) *visitor { return visitWith(t, devnet.Options{Gateways: 1}) }

func visitWith(t *testing.T, options devnet.Options) *visitor {
	chromium, err := browser.Find()
	if errors.Is(err, browser.ErrMissing) {
		t.Skipf("the explorer was not tested: %v", err)
	}
	require.NoError(t, err)
	v := &visitor{t: t, network: devnettest.Start(t, options)}
	v.site = v.network.Manifest().Gateways[0]
	page, stop, err := browser.Open(t.Context(), chromium)
	require.NoError(t, err)
	t.Cleanup(stop)
	v.page = page
	require.NoError(t, laptop.Show(page))

	var watching sync.WaitGroup
	watching.Go(page.EachEvent(
		func(e *proto.RuntimeExceptionThrown) {
			t.Errorf("a script threw: %s", e.ExceptionDetails.Exception.Description)
		},
		func(e *proto.LogEntryAdded) {
			// A refusal by the gateway is logged too, and is no fault of the page.
			if e.Entry.Level == proto.LogLogEntryLevelError && e.Entry.Source != proto.LogLogEntrySourceNetwork {
				t.Errorf("the browser complained: %s", e.Entry.Text)
			}
		},
		func(e *proto.NetworkRequestWillBeSent) {
			asked, _ := url.Parse(e.Request.URL)
			assert.True(t, strings.HasPrefix(e.DocumentURL, "http://"+asked.Host+"/"), "%s asked for %s", e.DocumentURL, asked)
		}))
	t.Cleanup(watching.Wait)
	return v
}

func (v *visitor) open(path string) {
	require.NoError(v.t, v.page.Navigate(v.site+"/#/"+path))
}

// texts returns the text of every element that matches.
func (v *visitor) texts(selector string) (texts []string) {
	found, err := v.page.Eval(`selector => [...document.querySelectorAll(selector)].map(element => element.textContent)`, selector)
	if err == nil { // or else the page is between two documents
		_ = found.Value.Unmarshal(&texts)
	}
	return texts
}

// see waits for an element whose text matches a pattern, and returns the match and its groups.
func (v *visitor) see(selector, pattern string) (match []string) {
	v.t.Helper()
	wanted := regexp.MustCompile(pattern)
	require.EventuallyWithT(v.t, func(c *assert.CollectT) {
		texts := v.texts(selector)
		for _, text := range texts {
			match = wanted.FindStringSubmatch(text)
			if match != nil {
				return
			}
		}
		c.Errorf("no %s matches %q among %q; the page says %q", selector, pattern, texts, v.texts("#alarms, #toast, h1, .empty"))
	}, devnettest.Timeout, 25*time.Millisecond)
	return match
}

func (v *visitor) seeExactly(selector, text string) {
	v.t.Helper()
	v.see(selector, "^"+regexp.QuoteMeta(text)+"$")
}

// onScreen waits for a matching element that is drawn, and within the width of the screen.
func (v *visitor) onScreen(selector string) {
	v.t.Helper()
	require.Eventually(v.t, func() bool {
		found, err := v.page.Eval(`selector => [...document.querySelectorAll(selector)].map(element => element.getBoundingClientRect())
			.some(box => box.width > 0 && box.left >= 0 && box.right <= innerWidth)`, selector)
		return err == nil && found.Value.Bool()
	}, devnettest.Timeout, 25*time.Millisecond, "%s is hidden, or off the screen", selector)
}

func (v *visitor) element(selector string) *rod.Element {
	v.t.Helper()
	v.see(selector, "")
	element, err := v.page.Timeout(devnettest.Timeout).Element(selector)
	require.NoError(v.t, err)
	return element
}

// press uses the keyboard, since a live page may move a link from under the mouse.
func (v *visitor) press(selector string) {
	v.t.Helper()
	require.NoError(v.t, v.element(selector).Type(input.Enter))
}

func (v *visitor) fill(selector, text string) {
	v.t.Helper()
	field := v.element(selector)
	require.NoError(v.t, errors.Join(field.SelectAllText(), field.Input(text)))
}

func (v *visitor) search(text string) {
	v.t.Helper()
	v.fill("#search input", text)
	v.press("#search input")
}

func (v *visitor) evaluate(function string) string {
	v.t.Helper()
	result, err := v.page.Eval(function)
	require.NoError(v.t, err)
	return result.Value.String()
}

func (v *visitor) inject(spec fault.Spec) fault.Report {
	v.t.Helper()
	report, err := v.network.Inject(v.t.Context(), spec)
	require.NoError(v.t, err)
	return report
}

// ask reads the API, to compare the page with.
func ask[T any](v *visitor, path string) (reply T) {
	v.t.Helper()
	require.EventuallyWithT(v.t, func(c *assert.CollectT) {
		response, err := http.Get(v.site + path)
		require.NoError(c, err)
		defer response.Body.Close()
		require.Equal(c, http.StatusOK, response.StatusCode)
		require.NoError(c, json.NewDecoder(response.Body).Decode(&reply))
	}, devnettest.Timeout, 25*time.Millisecond)
	return reply
}

// edit puts a proxy before the gateway that changes one route's replies, to show the page what is
// too large or too dire for a test's devnet.
func edit[T any](v *visitor, path string, change func(*T)) {
	gateway, err := url.Parse(v.site)
	require.NoError(v.t, err)
	proxy := httputil.NewSingleHostReverseProxy(gateway)
	proxy.ErrorHandler = func(w http.ResponseWriter, _ *http.Request, _ error) { w.WriteHeader(http.StatusBadGateway) }
	proxy.ModifyResponse = func(response *http.Response) error {
		if response.Request.URL.Path != path || response.StatusCode != http.StatusOK {
			return nil
		}
		var reply T
		if err := errors.Join(json.NewDecoder(response.Body).Decode(&reply), response.Body.Close()); err != nil {
			return err
		}
		change(&reply)
		data, err := json.Marshal(reply)
		response.Body = io.NopCloser(bytes.NewReader(data))
		response.Header.Del("Content-Length")
		return err
	}
	v.serve(proxy)
}

// serve has the visitor go through a proxy.
func (v *visitor) serve(proxy http.Handler) {
	server := httptest.NewServer(proxy)
	v.t.Cleanup(func() {
		_ = server.Listener.Close() // or the page would open its event stream again
		server.CloseClientConnections()
		server.Close()
	})
	v.site = server.URL
}
