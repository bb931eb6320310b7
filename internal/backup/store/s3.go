package store

import (
	"bytes"
	"cmp"
	"context"
	"crypto/md5"
	"encoding/base64"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"math"
	"net"
	"net/http"
	"net/url"
	"os"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/encrypt"
	"github.com/minio/minio-go/v7/pkg/s3utils"
)

const (
	// partSize is the memory that an upload takes, unless it is [Sized] for more than plannedParts of those.
	partSize = 8 << 20
	// A store may be silent while it joins an upload's parts: for completionTime, and a second for each partSize.
	completionTime = 5 * time.Minute
	// busyPatience is how long a read waits for a store that asks for fewer requests.
	busyPatience = 30 * time.Second
)

// Tests lower these.
var (
	// stall ends a connection on which no byte has moved for so long.
	stall = 20 * time.Second
	// plannedParts leaves a margin below the 10,000 that S3 allows.
	plannedParts int64 = 9000
)

type s3 struct {
	client         minio.Core
	patient        minio.Core // waits for as long as a request's context lasts
	bucket, prefix string
	encryption     encrypt.ServerSide // nil leaves it to the bucket
}

func checkS3(u *url.URL) error {
	if err := s3utils.CheckValidBucketName(u.Host); err != nil {
		return badURL("%q is no bucket's name", u.Host)
	}
	params, err := url.ParseQuery(u.RawQuery)
	if err != nil {
		return badURL("its parameters cannot be parsed")
	}
	for name := range params {
		if !slices.Contains([]string{"endpoint", "region", "sse", "kms-key"}, name) {
			return badURL("it takes the parameters endpoint, region, sse and kms-key, and not %q", name)
		}
	}
	if _, err = parseEncryption(params); err == nil && params.Has("endpoint") {
		_, err = parseEndpoint(params.Get("endpoint"))
	}
	return err
}

// parseEncryption returns what uploads ask the store for, on top of the archive's own encryption.
// The parameter sse satisfies a bucket whose policy demands that header, and gains nothing else. It is off because a store
// without such encryption may refuse the header. Give it for such a bucket. See journal/decisions/bucket-requests.md.
func parseEncryption(params url.Values) (encrypt.ServerSide, error) {
	switch kind := params.Get("sse"); {
	case kind == "aws:kms":
		return encrypt.NewSSEKMS(params.Get("kms-key"), nil)
	case params.Has("kms-key"):
		return nil, badURL("kms-key needs sse=aws:kms")
	case strings.EqualFold(kind, "AES256"):
		return encrypt.NewSSE(), nil
	case params.Has("sse"):
		return nil, badURL("its sse must be AES256 or aws:kms")
	}
	return nil, nil
}

func parseEndpoint(text string) (*url.URL, error) {
	u, err := url.Parse(text)
	if err != nil || u.Scheme != "http" && u.Scheme != "https" || u.Host == "" || u.User != nil ||
		strings.Trim(u.Path, "/") != "" {
		return nil, badURL("its endpoint must be https://HOST or http://HOST, with no path")
	}
	return u, nil
}

// openS3 has no default endpoint, so that no data goes to a provider that nobody has named.
func openS3(u *url.URL) (Store, error) {
	params := u.Query()
	named := cmp.Or(params.Get("endpoint"), os.Getenv("AWS_ENDPOINT_URL_S3"), os.Getenv("AWS_ENDPOINT_URL"))
	if named == "" {
		return nil, badURL("neither it nor AWS_ENDPOINT_URL names an endpoint")
	}
	endpoint, err := parseEndpoint(named)
	if err != nil {
		return nil, err
	}
	s := &s3{bucket: u.Host}
	if prefix := strings.Trim(u.Path, "/"); prefix != "" {
		s.prefix = prefix + "/"
	}
	if s.encryption, err = parseEncryption(params); err != nil {
		return nil, err
	}
	region := cmp.Or(params.Get("region"), s3utils.GetRegionFromURL(*endpoint), os.Getenv("AWS_REGION"), os.Getenv("AWS_DEFAULT_REGION"))
	if s.client, err = newClient(endpoint, region, func(t *http.Transport) { t.DialContext = dialer(stall) }); err != nil {
		return nil, err
	}
	s.patient, err = newClient(endpoint, region, func(t *http.Transport) {
		t.ResponseHeaderTimeout, t.DisableKeepAlives = 0, true // a connection that has died while idle is silent too
	})
	return s, err
}

func newClient(endpoint *url.URL, region string, adjust func(*http.Transport)) (minio.Core, error) {
	secure := endpoint.Scheme == "https"
	transport, err := minio.DefaultTransport(secure)
	if err != nil {
		return minio.Core{}, err
	}
	adjust(transport)
	client, err := minio.NewCore(endpoint.Host, &minio.Options{
		Creds: newCredentials(), Secure: secure, Transport: heedsRanges{onlyS3Denies{transport}}, Region: region,
		MaxRetries: 3, // callers try again later, and report the failure meanwhile
	})
	if err != nil {
		return minio.Core{}, badURL("%v", err)
	}
	client.SetS3EnableDualstack(strings.Contains(endpoint.Host, ".dualstack.")) // or it would call that host in any case
	return *client, nil
}

// A part is some bytes of an object. Its checksum is taken as they come, at their reader's pace,
// where minio-go would take it in one burst.
type part struct {
	bytes.Buffer
	md5 string
}

var parts = sync.Pool{New: func() any { return new(part) }}

func (p *part) fill(r io.Reader, most int64) (last bool, _ error) {
	p.Reset()
	sum := md5.New()
	size, err := p.ReadFrom(io.TeeReader(io.LimitReader(r, most), sum))
	p.md5 = base64.StdEncoding.EncodeToString(sum.Sum(nil))
	return size < most, err
}

func (s *s3) Put(ctx context.Context, key string, r io.Reader) error {
	p, size := parts.Get().(*part), int64(partSize)
	if sized, ok := r.(Sized); ok {
		size = max(size, sized.About/plannedParts)
	}
	last, err := p.fill(r, size)
	if err == nil && last { // an object of one part takes one request, instead of three
		_, err = s.client.PutObject(ctx, s.bucket, s.prefix+key, bytes.NewReader(p.Bytes()), int64(p.Len()), p.md5, "",
			minio.PutObjectOptions{DisableContentSha256: true, ServerSideEncryption: s.encryption})
	} else if err == nil {
		err = s.putParts(ctx, s.prefix+key, p, r)
	}
	if err == nil && size == partSize { // after an error a connection may still be reading it
		parts.Put(p)
	}
	return explainS3(err)
}

// putParts uploads a part that is full, and then the rest in parts of the same size, as some stores require.
func (s *s3) putParts(ctx context.Context, key string, p *part, rest io.Reader) error {
	id, err := s.client.NewMultipartUpload(ctx, s.bucket, key, minio.PutObjectOptions{ServerSideEncryption: s.encryption})
	if err != nil {
		return err
	}
	var done []minio.CompletePart
	size := int64(p.Len())
	for err == nil && p.Len() > 0 {
		var stored minio.ObjectPart
		stored, err = s.client.PutObjectPart(ctx, s.bucket, key, id, len(done)+1, bytes.NewReader(p.Bytes()), int64(p.Len()),
			minio.PutObjectPartOptions{Md5Base64: p.md5, DisableContentSha256: true})
		if done = append(done, minio.CompletePart{PartNumber: len(done) + 1, ETag: stored.ETag}); err == nil {
			_, err = p.fill(rest, size)
		}
	}
	if err == nil {
		joining, cancel := context.WithTimeout(ctx, completionTime+time.Duration(int64(len(done))*size/partSize)*time.Second)
		defer cancel()
		_, err = s.patient.CompleteMultipartUpload(joining, s.bucket, key, id, done, minio.PutObjectOptions{})
	}
	if err != nil {
		s.client.AbortMultipartUpload(ctx, s.bucket, key, id) // or else the bucket's lifecycle rule does
	}
	return err
}

func (s *s3) Get(ctx context.Context, key string, offset, length int64) (io.ReadCloser, error) {
	body, size, _, err := s.get(ctx, key, offset, length)
	if err != nil || size >= 0 {
		return body, err
	}
	return &unmeasured{ReadCloser: body, end: func(read int64) error {
		if read == length {
			return io.EOF
		}
		next, size, cut, err := s.get(ctx, key, offset+read, 1)
		if err != nil {
			return err
		}
		defer next.Close()
		if size != 0 && !cut { // the store has that byte, whether or not it arrives
			return io.ErrUnexpectedEOF
		}
		_, err = io.ReadFull(next, make([]byte, 1))
		return cmp.Or(err, io.ErrUnexpectedEOF)
	}}, nil
}

// An unmeasured body has come without its length, as through some proxies. If its connection breaks, a sound object
// would seem to be cut short.
type unmeasured struct {
	io.ReadCloser
	read int64
	// end returns io.EOF only if the store has no more.
	end func(read int64) error
}

func (u *unmeasured) Read(p []byte) (int, error) {
	n, err := u.ReadCloser.Read(p)
	if u.read += int64(n); err == io.EOF {
		err = u.end(u.read)
	}
	return n, err
}

// get also returns the size of the body, which is negative if the answer does not tell it, and whether
// [heedsRanges] has cut it out.
func (s *s3) get(ctx context.Context, key string, offset, length int64) (body io.ReadCloser, size int64, cut bool, err error) {
	var o minio.GetObjectOptions
	if length != Rest {
		o.Set("Range", fmt.Sprintf("bytes=%d-%d", offset, offset+length-1))
	} else if offset > 0 {
		o.Set("Range", fmt.Sprintf("bytes=%d-", offset))
	}
	err = whileBusy(ctx, func() error {
		r, info, header, err := s.client.GetObject(ctx, s.bucket, s.prefix+key, o)
		body, size, cut = r, info.Size, header.Get(cutHeader) != ""
		if minio.ToErrorResponse(err).StatusCode == http.StatusRequestedRangeNotSatisfiable {
			body, size, err = http.NoBody, 0, nil // as a file reads past its end
		}
		return explainS3(err)
	})
	return body, size, cut, err
}

// whileBusy repeats a read that the store has turned away. The client's own attempts take under a second.
// Writers do not wait here, since they must know at once that their changes are unsaved.
func whileBusy(ctx context.Context, read func() error) error {
	err, began := read(), time.Now()
	for errors.Is(err, ErrBusy) && time.Since(began) < busyPatience {
		select {
		case <-time.After(min(time.Since(began)/2, busyPatience-time.Since(began))):
		case <-ctx.Done():
			return err
		}
		err = read()
	}
	return err
}

// heedsRanges cuts a range out of a whole object. HTTP lets a server or proxy answer with that, and 200.
type heedsRanges struct{ http.RoundTripper }

// cutHeader marks such an answer, which does not say that the range exists.
const cutHeader = "Flotilla-Cut"

func (t heedsRanges) RoundTrip(q *http.Request) (*http.Response, error) {
	answer, err := t.RoundTripper.RoundTrip(q)
	if err != nil || answer.StatusCode != http.StatusOK || q.Header.Get("Range") == "" || answer.Header.Get("Content-Range") != "" {
		return answer, err
	}
	first, last := int64(0), int64(math.MaxInt64-1)
	fmt.Sscanf(q.Header.Get("Range"), "bytes=%d-%d", &first, &last)
	if _, err := io.CopyN(io.Discard, answer.Body, first); err != nil && err != io.EOF {
		answer.Body.Close()
		return nil, err
	}
	answer.Header.Set(cutHeader, "1")
	answer.Body = readCloser{io.LimitReader(answer.Body, last-first+1), answer.Body}
	return answer, nil
}

func (s *s3) List(ctx context.Context, prefix string) (items []Item, err error) {
	err = whileBusy(ctx, func() error {
		items, err = s.list(ctx, s.prefix+prefix)
		return err
	})
	return items, err
}

func (s *s3) list(ctx context.Context, prefix string) (items []Item, _ error) {
	for o := range s.client.ListObjectsIter(ctx, s.bucket, minio.ListObjectsOptions{Prefix: prefix}) {
		if o.Err != nil {
			return nil, explainS3(o.Err)
		}
		if name, isPrefix := strings.CutSuffix(strings.TrimPrefix(o.Key, prefix), "/"); name != "" {
			items = append(items, Item{name, o.Size, isPrefix, o.LastModified})
		}
	}
	return items, ctx.Err() // the iterator ends early without a word
}

func (s *s3) Delete(ctx context.Context, key string) error {
	err := explainS3(s.client.RemoveObject(ctx, s.bucket, s.prefix+key, minio.RemoveObjectOptions{}))
	if errors.Is(err, ErrNotFound) { // as Google's store answers, where Amazon's gives 204
		return nil
	}
	return err
}

// DropUnfinished leaves them to the bucket's lifecycle rule if the credentials or the service do not allow it.
// MinIO lists the uploads of one whole key or of the whole bucket, and answers any other prefix with none.
func (s *s3) DropUnfinished(ctx context.Context, prefix string) error {
	found, err := s.abortListed(ctx, s.prefix+prefix, s.prefix+prefix)
	if err == nil && !found {
		_, err = s.abortListed(ctx, "", s.prefix+prefix)
	}
	return err
}

// abortListed lists the uploads under one prefix, and aborts those that have another.
func (s *s3) abortListed(ctx context.Context, listed, doomed string) (found bool, err error) {
	page := minio.ListMultipartUploadsResult{IsTruncated: true}
	for page.IsTruncated && err == nil {
		page, err = s.client.ListMultipartUploads(ctx, s.bucket, listed, page.NextKeyMarker, page.NextUploadIDMarker, "", 1000)
		for _, u := range page.Uploads {
			if strings.HasPrefix(u.Key, doomed) {
				found, err = true, cmp.Or(err, s.client.AbortMultipartUpload(ctx, s.bucket, u.Key, u.UploadID))
			}
		}
	}
	if minio.ToErrorResponse(err).StatusCode == http.StatusNotImplemented || errors.Is(explainS3(err), ErrRefused) {
		return found, nil
	}
	return found, explainS3(err)
}

// onlyS3Denies fails a 404 that has no S3 error in it, as from a gateway that has no route for a moment.
// minio-go would report that the object does not exist.
type onlyS3Denies struct{ http.RoundTripper }

func (t onlyS3Denies) RoundTrip(q *http.Request) (*http.Response, error) {
	answer, err := t.RoundTripper.RoundTrip(q)
	if err != nil || answer.StatusCode != http.StatusNotFound {
		return answer, err
	}
	defer answer.Body.Close()
	body, err := io.ReadAll(io.LimitReader(answer.Body, 1<<20))
	var denial minio.ErrorResponse
	if err != nil || xml.Unmarshal(body, &denial) != nil || denial.Code == "" {
		return nil, errors.New("the endpoint has answered 404, but not as an S3 service does")
	}
	answer.Body = io.NopCloser(bytes.NewReader(body))
	return answer, nil
}

// passingCodes come with a status of 4xx, though the same request may succeed next time.
var passingCodes = []string{"RequestTimeout", "OperationAborted", "BadDigest", "IncompleteBody"}

func explainS3(err error) error {
	answer, ok := errors.AsType[minio.ErrorResponse](err)
	switch status := answer.StatusCode; {
	case !ok:
		return err
	case answer.Code == minio.NoSuchKey:
		return fmt.Errorf("%w: %s", ErrNotFound, answer.Key)
	case status == http.StatusServiceUnavailable, status == http.StatusTooManyRequests:
		return fmt.Errorf("%w: %s: %w", ErrBusy, answer.Code, err)
	case status == http.StatusOK, // the completion of an upload can fail after its answer has begun
		status == http.StatusRequestTimeout, slices.Contains(passingCodes, answer.Code),
		status >= 500 && status != http.StatusInsufficientStorage:
		return fmt.Errorf("%s: %w", answer.Code, err)
	}
	return fmt.Errorf("%w: %s: %w", ErrRefused, answer.Code, err)
}

func dialer(stall time.Duration) func(ctx context.Context, network, address string) (net.Conn, error) {
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		conn, err := (&net.Dialer{Timeout: stall}).DialContext(ctx, network, address)
		if err != nil {
			return nil, err
		}
		return watchedConn{conn, stall}, nil
	}
}

// A watchedConn fails when nothing moves in either direction. No limit on a request's whole time would
// suit both a key and a database.
type watchedConn struct {
	net.Conn
	stall time.Duration
}

func (c watchedConn) Read(p []byte) (int, error) {
	c.SetDeadline(time.Now().Add(c.stall))
	return c.Conn.Read(p)
}

func (c watchedConn) Write(p []byte) (int, error) {
	c.SetDeadline(time.Now().Add(c.stall))
	return c.Conn.Write(p)
}
