package bucket_test

import (
	"bytes"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/internal/archive/bucket"
)

// The S3 library keeps the whole of a refusal, or of a page of a listing, in memory.
func TestAServerCannotFillMemoryWithARefusalOrAListing(t *testing.T) {
	const offered = 128 << 20
	get := func(s *bucket.S3) error {
		_, err := s.Get(t.Context(), "object", 0, 32)
		return err
	}
	list := func(s *bucket.S3) error {
		_, err := s.List(t.Context(), "folder")
		return err
	}
	for name, c := range map[string]struct {
		status  int
		request func(*bucket.S3) error
	}{"a refusal": {http.StatusForbidden, get}, "a listing": {http.StatusOK, list}} {
		var taken atomic.Int64
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			w.WriteHeader(c.status)
			_, err := w.Write([]byte("<ListBucketResult><Contents><Key>"))
			for piece := bytes.Repeat([]byte("a"), 64<<10); err == nil && taken.Add(int64(len(piece))) < offered; {
				_, err = w.Write(piece)
			}
		}))
		s, err := bucket.OpenS3("s3://history?region=us-east-1&endpoint=" + server.URL)
		require.NoError(t, err)
		require.Error(t, c.request(s), name)
		server.Close()
		require.Less(t, taken.Load(), int64(offered/2), name) // the kernel's buffers take some
	}
}

func TestAnObjectMayBeLargerThanAListing(t *testing.T) {
	object := bytes.Repeat([]byte("a"), 16<<20)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
		w.Header().Set("ETag", `"0"`)
		http.ServeContent(w, request, "", time.Now(), bytes.NewReader(object))
	}))
	defer server.Close()
	s, err := bucket.OpenS3("s3://history?region=us-east-1&endpoint=" + server.URL)
	require.NoError(t, err)
	data, err := s.Get(t.Context(), "object", 0, int64(len(object)))
	require.NoError(t, err)
	require.True(t, bytes.Equal(object, data))
}

// Only a lower bound is asserted, which a busy machine cannot break.
func TestAServerIsSentAnObjectNoFasterThanThePace(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) { _, _ = io.Copy(io.Discard, request.Body) }))
	defer server.Close()
	s, err := bucket.OpenS3("s3://history?region=us-east-1&endpoint=" + server.URL)
	require.NoError(t, err)
	began := time.Now()
	require.NoError(t, s.Put(bucket.WithPace(t.Context(), 4<<20), "object", make([]byte, 4<<20)))
	require.Greater(t, time.Since(began), 900*time.Millisecond)
}

func TestNewCredentialsInTheirFileNeedNoRestart(t *testing.T) {
	file := filepath.Join(t.TempDir(), "credentials")
	for _, variable := range []string{"AWS_ACCESS_KEY_ID", "AWS_ACCESS_KEY", "AWS_SECRET_ACCESS_KEY", "AWS_SECRET_KEY", "AWS_PROFILE"} {
		t.Setenv(variable, "")
	}
	t.Setenv("AWS_SHARED_CREDENTIALS_FILE", file)
	var signed atomic.Value
	server := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) { signed.Store(r.Header.Get("Authorization")) }))
	defer server.Close()
	s, err := bucket.OpenS3("s3://history?region=us-east-1&endpoint=" + server.URL)
	require.NoError(t, err)
	for _, id := range []string{"first", "second"} {
		require.NoError(t, os.WriteFile(file, []byte("[default]\naws_access_key_id = "+id+"\naws_secret_access_key = secret\n"), 0o600))
		require.NoError(t, s.Put(t.Context(), "object", nil))
		require.Contains(t, signed.Load(), "Credential="+id)
	}
}

// HTTP lets a server, or a proxy before it, answer a request for a range with the whole object.
func TestAServerThatIgnoresARangeGivesTheSameBytes(t *testing.T) {
	for _, heedsRanges := range []bool{true, false} {
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if !heedsRanges {
				r.Header.Del("Range")
			}
			http.ServeContent(w, r, "", time.Unix(1e9, 0), bytes.NewReader([]byte("0123456789")))
		}))
		t.Cleanup(server.Close)
		s, err := bucket.OpenS3("s3://history?region=here&endpoint=" + server.URL)
		require.NoError(t, err)
		for offset, want := range map[int64]string{0: "0123", 3: "3456", 8: "89", 10: "", 20: "", -4: "6789"} {
			got, err := s.Get(t.Context(), "object", offset, 4)
			require.NoError(t, err)
			require.Equal(t, want, string(got))
		}
	}
}

func TestOnlyAServersOwnFailureOrRefusalMakesAnObjectUnreadable(t *testing.T) {
	for status, unreadable := range map[int]bool{
		http.StatusInternalServerError: true, http.StatusForbidden: true, http.StatusBadRequest: true,
		http.StatusServiceUnavailable: false, http.StatusGatewayTimeout: false, http.StatusTooManyRequests: false, http.StatusRequestTimeout: false,
	} {
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(status) }))
		t.Cleanup(server.Close)
		s, err := bucket.OpenS3("s3://history?region=here&endpoint=" + server.URL)
		require.NoError(t, err)
		_, err = s.Get(t.Context(), "object", 0, 4)
		require.Error(t, err)
		require.Equal(t, unreadable, errors.Is(err, bucket.ErrUnreadable), status)
	}
}

// AWS sends these with the statuses that otherwise refuse one object.
func TestARefusalWhoseCodeSaysNothingOfTheObjectDoesNotMakeItUnreadable(t *testing.T) {
	for code, c := range map[string]struct {
		status     int
		unreadable bool
	}{
		"ExpiredToken": {400, false}, "RequestTimeout": {400, false}, "Throttling": {400, false}, "RequestTimeTooSkewed": {403, false},
		"InvalidAccessKeyId": {403, false}, "NoSuchBucket": {404, false}, "InvalidObjectState": {403, true}, "AccessDenied": {403, true},
	} {
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			w.WriteHeader(c.status)
			_, _ = io.WriteString(w, "<Error><Code>"+code+"</Code></Error>")
		}))
		t.Cleanup(server.Close)
		s, err := bucket.OpenS3("s3://history?region=here&endpoint=" + server.URL)
		require.NoError(t, err)
		_, err = s.Get(t.Context(), "object", 0, 4)
		require.Error(t, err)
		require.Equal(t, c.unreadable, errors.Is(err, bucket.ErrUnreadable), code)
	}
}

func TestAnObjectThatIsRefusedForItsSizeGoesInParts(t *testing.T) {
	for limit, want := range map[int64]error{6 << 20: nil, 1 << 20: bucket.ErrTooLarge} {
		var taken atomic.Int64
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			bytes, _ := io.Copy(io.Discard, r.Body)
			switch {
			case bytes > limit:
				w.WriteHeader(http.StatusRequestEntityTooLarge)
			case r.URL.Query().Has("uploads"):
				_, _ = io.WriteString(w, "<InitiateMultipartUploadResult><UploadId>1</UploadId></InitiateMultipartUploadResult>")
			case r.Method == http.MethodPost:
				_, _ = io.WriteString(w, "<CompleteMultipartUploadResult><Bucket>history</Bucket></CompleteMultipartUploadResult>")
			default:
				taken.Add(bytes)
				w.Header().Set("ETag", `"0"`)
			}
		}))
		t.Cleanup(server.Close)
		s, err := bucket.OpenS3("s3://history?region=here&endpoint=" + server.URL)
		require.NoError(t, err)
		require.ErrorIs(t, s.Put(t.Context(), "object", make([]byte, 12<<20)), want)
		require.Equal(t, want == nil, taken.Load() >= 12<<20)
	}
}

func served(t *testing.T, handle http.HandlerFunc) *bucket.S3 {
	server := httptest.NewServer(handle)
	t.Cleanup(server.Close)
	s, err := bucket.OpenS3("s3://history/main?region=here&endpoint=" + server.URL)
	require.NoError(t, err)
	return s
}

func refuse(w http.ResponseWriter, status int, code string) {
	w.WriteHeader(status)
	_, _ = io.WriteString(w, "<Error><Code>"+code+"</Code></Error>")
}

// The server gives each request the answer that it would give to the second of two.
func TestARequestThatWasRepeatedOnItsWayStillSucceeds(t *testing.T) {
	object := make([]byte, 12<<20)
	s := served(t, func(w http.ResponseWriter, r *http.Request) {
		sent, _ := io.Copy(io.Discard, r.Body)
		switch w.Header().Set("ETag", `"0"`); {
		case sent > 6<<20:
			w.WriteHeader(http.StatusRequestEntityTooLarge)
		case r.URL.Query().Has("uploads"):
			_, _ = io.WriteString(w, "<InitiateMultipartUploadResult><UploadId>1</UploadId></InitiateMultipartUploadResult>")
		case r.Method == http.MethodPost:
			refuse(w, http.StatusNotFound, "NoSuchUpload")
		case r.Method == http.MethodDelete:
			refuse(w, http.StatusNotFound, "NoSuchKey")
		case r.Method == http.MethodHead:
			w.WriteHeader(http.StatusNotFound)
		case r.Method == http.MethodGet:
			http.ServeContent(w, r, "", time.Unix(1e9, 0), bytes.NewReader(object))
		case !r.URL.Query().Has("partNumber"):
			refuse(w, http.StatusConflict, "BucketAlreadyOwnedByYou")
		}
	})
	require.NoError(t, s.Create(t.Context()))
	require.NoError(t, s.Delete(t.Context(), "object"))
	require.NoError(t, s.Put(t.Context(), "object", object))
	require.Error(t, s.Put(t.Context(), "object", bytes.Repeat([]byte{1}, len(object))), "that upload was lost")
}

func TestAProxysOwnNotFoundIsNoWordOfAnObject(t *testing.T) {
	_, err := served(t, http.NotFound).Get(t.Context(), "object", 0, 1)
	require.Error(t, err)
	require.False(t, errors.Is(err, bucket.ErrMissing) || errors.Is(err, bucket.ErrUnreadable), err)
	_, err = served(t, func(w http.ResponseWriter, _ *http.Request) { refuse(w, http.StatusNotFound, "NoSuchKey") }).Get(t.Context(), "object", 0, 1)
	require.ErrorIs(t, err, bucket.ErrMissing)
}

func TestAListingBeginsAtItsStartAndAnEndpointHasNoPath(t *testing.T) {
	var start atomic.Value
	_, err := served(t, func(w http.ResponseWriter, r *http.Request) {
		start.Store(r.URL.Query().Get("start-after"))
		_, _ = io.WriteString(w, "<ListBucketResult></ListBucketResult>")
	}).Sizes(bucket.WithStart(t.Context(), "0007"), "tail")
	require.NoError(t, err)
	require.Equal(t, "main/tail/0007", start.Load())
	_, err = bucket.OpenS3("s3://history?endpoint=http://127.0.0.1:1/some/path")
	require.ErrorContains(t, err, "has no path")
}
