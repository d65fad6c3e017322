package bucket

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"path"
	"slices"
	"strings"
	"sync/atomic"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"

	"github.com/tallyport/quillway/client/dial"
)

const (
	// MaxListed and maxNameBytes bound what a server can make a listing hold.
	MaxListed    = 100_000
	maxNameBytes = 255
	// A page of a listing has a thousand keys of at most 1 KiB, and a refusal a few lines.
	maxListingBytes = 4 << 20
	maxRefusalBytes = 64 << 10
)

// A boundedTransport cuts short every reply but an object's bytes, which Get bounds. The library reads the others whole.
type boundedTransport struct{ http.RoundTripper }

// RoundTrip implements http.RoundTripper.
func (t boundedTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	response, err := t.RoundTripper.RoundTrip(request)
	switch {
	case err != nil:
	case response.StatusCode != http.StatusOK && response.StatusCode != http.StatusPartialContent:
		response.Body = http.MaxBytesReader(nil, response.Body, maxRefusalBytes)
		if response.StatusCode == http.StatusNotFound {
			return doubtNotFound(response)
		}
	case request.Header.Get("Range") == "":
		response.Body = http.MaxBytesReader(nil, response.Body, maxListingBytes)
	}
	return response, err
}

// doubtNotFound turns a proxy's own page of "not found" into a failure of that proxy. The library would take it for the server's
// word that an object is missing.
func doubtNotFound(response *http.Response) (*http.Response, error) {
	body, err := io.ReadAll(response.Body)
	if err = errors.Join(err, response.Body.Close()); err != nil {
		return nil, err
	}
	if response.Body = io.NopCloser(bytes.NewReader(body)); len(body) > 0 && !bytes.Contains(body, []byte("<Code>")) {
		response.StatusCode = http.StatusBadGateway
	}
	return response, nil
}

// S3 is a Bucket on a server.
type S3 struct {
	core         *minio.Core
	name, prefix string
	needsParts   atomic.Bool
}

// IsS3 reports whether a location is meant for OpenS3, and is not a folder.
func IsS3(location string) bool { return strings.Contains(location, "://") }

// OpenS3 makes no request. A location is s3://BUCKET[/PREFIX][?endpoint=URL][&region=NAME]. The
// credentials come from AWS's usual variables, its credentials file, or the machine's role.
func OpenS3(location string) (*S3, error) {
	u, err := url.Parse(location)
	if err != nil || u.Scheme != "s3" || u.Host == "" || u.User != nil {
		return nil, errors.New("a bucket's URL is s3://BUCKET/PREFIX?endpoint=URL&region=NAME, with no password in it")
	}
	query := u.Query()
	for name := range query {
		if name != "endpoint" && name != "region" {
			return nil, fmt.Errorf("a bucket's URL takes endpoint and region, not %q", name)
		}
	}
	endpoint, err := url.Parse(cmp.Or(query.Get("endpoint"), "https://s3.amazonaws.com"))
	if err != nil || endpoint.Host == "" || endpoint.Scheme != "http" && endpoint.Scheme != "https" {
		return nil, errors.New("a bucket's endpoint is a URL such as http://127.0.0.1:8333")
	}
	if strings.Trim(endpoint.Path, "/") != "" {
		return nil, fmt.Errorf("a bucket's endpoint has no path, so leave out %q; the bucket and its prefix come after s3://", endpoint.Path)
	}
	providers := []credentials.Provider{new(credentials.EnvAWS), new(credentials.FileAWSCredentials)}
	if isAWS(endpoint.Hostname()) { // only AWS knows its machines' roles
		providers = append(providers, new(credentials.IAM))
	}
	transport, err := minio.DefaultTransport(endpoint.Scheme == "https")
	if err != nil {
		return nil, err
	}
	transport.MaxIdleConnsPerHost, transport.DialContext = 64, dial.Default.DialContext
	core, err := minio.NewCore(endpoint.Host, &minio.Options{
		Creds: credentials.NewChainCredentials(providers), Secure: endpoint.Scheme == "https", Region: query.Get("region"),
		Transport: boundedTransport{pacedTransport{steppingTransport{transport}}}, MaxRetries: 2,
	})
	return &S3{core: core, name: u.Host, prefix: strings.Trim(u.Path, "/")}, err
}

// isAWS reports whether a host is one of AWS's, as its regional and private endpoints are.
func isAWS(host string) bool {
	return strings.HasSuffix(host, ".amazonaws.com") || strings.HasSuffix(host, ".amazonaws.com.cn")
}

// Create makes the bucket, unless it is there.
func (s *S3) Create(ctx context.Context) error {
	exists, err := s.core.BucketExists(ctx, s.name)
	if exists || err != nil {
		return err
	}
	if err = s.core.MakeBucket(ctx, s.name, minio.MakeBucketOptions{}); minio.ToErrorResponse(err).Code == minio.BucketAlreadyOwnedByYou {
		return nil
	}
	return err
}

// partBytes is the least that S3 allows in each part of an upload.
const partBytes = 5 << 20

// Put implements Bucket. It sends an object in one request, until a server or a proxy has refused one for its size.
func (s *S3) Put(ctx context.Context, name string, data []byte) error {
	put := func(inParts bool) error {
		// A bucket with Object Lock refuses an upload that has no checksum.
		options := minio.PutObjectOptions{DisableMultipart: !inParts, PartSize: partBytes, NumThreads: 1, SendContentMd5: true, ContentType: "application/octet-stream"}
		_, err := s.core.Client.PutObject(ctx, s.name, path.Join(s.prefix, name), bytes.NewReader(data), int64(len(data)), options)
		if minio.ToErrorResponse(err).Code == minio.NoSuchUpload { // the request that ends an upload fails if it is repeated
			if found, unread := s.Get(ctx, name, 0, int64(len(data))+1); unread == nil && bytes.Equal(found, data) {
				return nil
			}
		}
		return err
	}
	inParts := s.needsParts.Load()
	err := put(inParts)
	// A proxy may close the connection on a body that is too large, before its refusal can be read.
	if refusal := minio.ToErrorResponse(err); err != nil && ctx.Err() == nil && !inParts && len(data) > partBytes && (isTooLarge(refusal) || refusal.StatusCode == 0) {
		if err = put(true); err == nil {
			s.needsParts.Store(true)
		}
	}
	if isTooLarge(minio.ToErrorResponse(err)) {
		return fmt.Errorf("%s, of %d bytes: %w", name, len(data), ErrTooLarge)
	}
	return err
}

func isTooLarge(refusal minio.ErrorResponse) bool {
	return refusal.StatusCode == http.StatusRequestEntityTooLarge || refusal.Code == minio.EntityTooLarge
}

// Get implements Bucket.
func (s *S3) Get(ctx context.Context, name string, offset, length int64) ([]byte, error) {
	var options minio.GetObjectOptions
	first, last := offset, offset+length-1
	if offset < 0 {
		first, last = 0, offset
	}
	if err := options.SetRange(first, last); err != nil {
		return nil, err
	}
	body, info, header, err := s.core.GetObject(ctx, s.name, path.Join(s.prefix, name), options)
	switch refusal := minio.ToErrorResponse(err); {
	case refusal.Code == minio.NoSuchKey:
		return nil, fmt.Errorf("%s: %w", name, ErrMissing)
	case refusal.StatusCode == http.StatusRequestedRangeNotSatisfiable:
		return nil, nil
	case isVerdict(refusal):
		return nil, fmt.Errorf("%w: %w", ErrUnreadable, err)
	case err != nil:
		return nil, err
	}
	defer body.Close()
	if header.Get("Content-Range") == "" { // the server has ignored the range, as HTTP allows
		if offset < 0 {
			return lastBytes(body, int(length))
		}
		if _, err := io.Copy(io.Discard, io.LimitReader(body, offset)); err != nil {
			return nil, err
		}
	}
	data := bytes.NewBuffer(make([]byte, 0, max(0, min(info.Size, length))+bytes.MinRead))
	_, err = data.ReadFrom(io.LimitReader(body, length))
	return data.Bytes(), err
}

func lastBytes(body io.Reader, count int) ([]byte, error) {
	const stepBytes = 64 << 10
	var kept bytes.Buffer
	for {
		n, err := kept.ReadFrom(io.LimitReader(body, stepBytes))
		if kept.Next(max(0, kept.Len()-count)); n == 0 || err != nil {
			return kept.Bytes(), err
		}
	}
}

// passingCodes say that the server is busy, or that it does not take this client's credentials for now. AWS sends some of
// them with the same status as a refusal of one object.
var passingCodes = []string{
	"RequestError", "RequestTimeout", "RequestLimitExceeded", "RequestThrottled", "Throttling", "ThrottlingException",
	"SlowDown", "SlowDownRead", "SlowDownWrite", "ServiceUnavailable", "OperationAborted",
	"ExpiredToken", "ExpiredTokenException", "InvalidToken", "TokenRefreshRequired", "InvalidAccessKeyId", "SignatureDoesNotMatch",
	"RequestTimeTooSkewed", "NoSuchBucket",
}

// isVerdict reports whether a refusal says that the server cannot or will not give one object, as when that has moved to cold
// storage or has another owner. The others say nothing of the object.
func isVerdict(refusal minio.ErrorResponse) bool {
	status := refusal.StatusCode
	passes := status == http.StatusRequestTimeout || status == http.StatusTooManyRequests || slices.Contains(passingCodes, refusal.Code)
	return http.StatusBadRequest <= status && status <= http.StatusInternalServerError && !passes
}

// Sync implements Bucket. A server shows only what it has saved.
func (*S3) Sync(context.Context, string) error { return nil }

// list visits the objects and folders just below a folder. It reports whether those were all.
func (s *S3) list(ctx context.Context, folder string, visit func(name string, object minio.ObjectInfo)) (whole bool, _ error) {
	count, options := 0, minio.ListObjectsOptions{Prefix: strings.TrimPrefix(path.Join(s.prefix, folder)+"/", "/")}
	if start := StartOf(ctx); start != "" {
		options.StartAfter = options.Prefix + start
	}
	for object := range s.core.ListObjectsIter(ctx, s.name, options) {
		if object.Err != nil || count == MaxListed {
			return false, object.Err
		}
		if name := path.Base(object.Key); len(name) <= maxNameBytes {
			visit(strings.Clone(name), object)
			count++
		}
	}
	return ctx.Err() == nil, ctx.Err()
}

// List implements Bucket.
func (s *S3) List(ctx context.Context, folder string) (names []string, err error) {
	_, err = s.list(ctx, folder, func(name string, _ minio.ObjectInfo) { names = append(names, name) })
	return names, err
}

// Sizes implements Bucket.
func (s *S3) Sizes(ctx context.Context, folder string) (map[string]int64, error) {
	sizes := map[string]int64{}
	whole, err := s.list(ctx, folder, func(name string, object minio.ObjectInfo) {
		if !strings.HasSuffix(object.Key, "/") {
			sizes[name] = object.Size
		}
	})
	if !whole {
		return nil, cmp.Or(err, fmt.Errorf("the folder %s has over %d objects", folder, MaxListed))
	}
	return sizes, nil
}

// Delete implements Bucket.
func (s *S3) Delete(ctx context.Context, name string) error {
	err := s.core.RemoveObject(ctx, s.name, path.Join(s.prefix, name), minio.RemoveObjectOptions{})
	if minio.ToErrorResponse(err).Code == minio.NoSuchKey { // as some servers answer, also to a request that was repeated on its way
		return nil
	}
	return err
}

// DeleteAll implements Bucket.
func (s *S3) DeleteAll(ctx context.Context, folder string) error {
	names, err := s.List(ctx, folder)
	for _, name := range names {
		if err == nil {
			err = s.Delete(ctx, path.Join(folder, name))
		}
	}
	return err
}
