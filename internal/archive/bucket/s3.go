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
	"strings"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"

	"github.com/tallyport/quillway/client/dial"
)

const (
	// maxListed and maxNameBytes bound what a server can make a listing hold.
	maxListed    = 100_000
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
	case request.Header.Get("Range") == "":
		response.Body = http.MaxBytesReader(nil, response.Body, maxListingBytes)
	}
	return response, err
}

// S3 is a Bucket on a server.
type S3 struct {
	core         *minio.Core
	name, prefix string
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
	return s.core.MakeBucket(ctx, s.name, minio.MakeBucketOptions{})
}

// Put implements Bucket.
func (s *S3) Put(ctx context.Context, name string, data []byte) error {
	// A bucket with Object Lock refuses an upload that has no checksum.
	options := minio.PutObjectOptions{DisableMultipart: true, SendContentMd5: true, ContentType: "application/octet-stream"}
	_, err := s.core.Client.PutObject(ctx, s.name, path.Join(s.prefix, name), bytes.NewReader(data), int64(len(data)), options)
	return err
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
	case isVerdict(refusal.StatusCode):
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

// isVerdict reports whether a status says that the server cannot or will not give an object, as when that has moved to cold
// storage or has another owner. The others say only that the server is busy or away.
func isVerdict(status int) bool {
	isBusy := status == http.StatusRequestTimeout || status == http.StatusTooManyRequests
	return http.StatusBadRequest <= status && status <= http.StatusInternalServerError && !isBusy
}

// Sync implements Bucket. A server shows only what it has saved.
func (*S3) Sync(context.Context, string) error { return nil }

// List implements Bucket.
func (s *S3) List(ctx context.Context, folder string) (names []string, err error) {
	for object := range s.core.ListObjectsIter(ctx, s.name, minio.ListObjectsOptions{Prefix: path.Join(s.prefix, folder) + "/"}) {
		if object.Err != nil || len(names) == maxListed {
			return names, object.Err
		}
		if name := path.Base(object.Key); len(name) <= maxNameBytes {
			names = append(names, strings.Clone(name))
		}
	}
	return names, ctx.Err()
}

// DeleteAll implements Bucket.
func (s *S3) DeleteAll(ctx context.Context, folder string) error {
	names, err := s.List(ctx, folder)
	for _, name := range names {
		if err == nil {
			err = s.core.RemoveObject(ctx, s.name, path.Join(s.prefix, folder, name), minio.RemoveObjectOptions{})
		}
	}
	return err
}
