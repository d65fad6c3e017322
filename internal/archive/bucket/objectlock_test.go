package bucket_test

import (
	"encoding/pem"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/internal/archive/bucket"
)

// AWS refuses an upload with no checksum if the bucket has Object Lock with a default retention.
func TestABucketWithObjectLockTakesAnObject(t *testing.T) {
	server := httptest.NewTLSServer(http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
		_, _ = io.Copy(io.Discard, request.Body)
		for name := range request.Header {
			if name == "Content-Md5" || name == "X-Amz-Trailer" || strings.HasPrefix(name, "X-Amz-Checksum-") {
				return
			}
		}
		w.WriteHeader(http.StatusBadRequest)
		_, _ = io.WriteString(w, "<Error><Code>InvalidRequest</Code><Message>the upload has no checksum</Message></Error>")
	}))
	defer server.Close()
	certificate := filepath.Join(t.TempDir(), "tls.crt")
	require.NoError(t, os.WriteFile(certificate, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw}), 0o600))
	t.Setenv("SSL_CERT_FILE", certificate)
	t.Setenv("AWS_ACCESS_KEY_ID", "test")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "test")
	s, err := bucket.OpenS3("s3://history?region=us-east-1&endpoint=" + server.URL) // for this endpoint, no role is looked up
	require.NoError(t, err)
	require.NoError(t, s.Put(t.Context(), "object", []byte("data")))
}
