package front

import (
	"bytes"
	"cmp"
	"context"
	"io"
	"net/http"
	"net/url"
	"strings"

	"golang.org/x/net/http/httpguts"
)

// Call has an ordinary handler answer the request, in a Pending's slot. It returns the response and
// the pattern that a ServeMux chose, or false if the target is no URL with a path.
func (r *Request) Call(ctx context.Context, handler http.Handler) (response Response, pattern string, ok bool) {
	target, err := url.ParseRequestURI(r.Target)
	if err != nil || !strings.HasPrefix(target.Path, "/") {
		return Response{}, "", false
	}
	request := (&http.Request{
		Method: r.Method, URL: target, RequestURI: r.Target, Host: r.Host, Proto: "HTTP/1.1", ProtoMajor: 1, ProtoMinor: 1,
		Header: make(http.Header, len(r.Header)), ContentLength: int64(len(r.Body)), Body: io.NopCloser(bytes.NewReader(r.Body)),
	}).WithContext(ctx)
	if r.Method == http.MethodHead {
		request.Method = http.MethodGet // so that the length is right; the transport drops the body
	}
	for _, field := range r.Header {
		request.Header.Add(field.Name, field.Value)
	}
	w := &recorder{header: http.Header{}}
	handler.ServeHTTP(w, request)
	if w.body.Len() > 0 && w.header["Content-Type"] == nil {
		w.header.Set("Content-Type", http.DetectContentType(w.body.Bytes()))
	}
	w.header.Del("Content-Length")
	w.header.Del("Connection")
	response = Response{Status: cmp.Or(w.status, http.StatusOK), Body: w.body.Bytes()}
	for name, values := range w.header {
		for _, value := range values {
			if httpguts.ValidHeaderFieldValue(value) {
				response.Header = append(response.Header, Field{Name: strings.ToLower(name), Value: value})
			}
		}
	}
	return response, request.Pattern, true
}

// A recorder is an http.ResponseWriter that keeps the reply, so that no handler waits for a client.
type recorder struct {
	header http.Header
	status int
	body   bytes.Buffer
}

func (w *recorder) Header() http.Header { return w.header }

func (w *recorder) WriteHeader(status int) { w.status = cmp.Or(w.status, status) }

func (w *recorder) Write(data []byte) (int, error) { return w.body.Write(data) }
