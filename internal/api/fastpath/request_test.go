//go:build linux

package fastpath

import (
	"bufio"
	"bytes"
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/flotilla-db/flotilla/internal/api/admission"
)

const plain = "POST /db/acme/v2/pipeline HTTP/1.1\r\nHost: x:80\r\nAuthorization: Bearer t\r\n" +
	"idempotency-key:  k \r\nAccept: */*\r\nContent-Length: 4\r\n\r\nbody"

const goDriver = "x-libsql-client-version: libsql-remote-go-1\r\nuser-agent: "

// Each is a change to plain, after which it must be left to net/http.
var oddities = [][2]string{
	{"POST", "post"}, {"POST", "GET"}, {"POST", "\r\nPOST"}, {"POST ", "POST  "},
	{"POST ", "POST http://x"}, {"1.1", "1.0"}, {"1.1", "1.1 "}, {"pipeline", "pipeline?x"},
	{"pipeline", "cursor"}, {"acme", ""}, {"acme", ".."}, {"acme", "ac%6De"}, {"acme", "a/b"},
	{"Host: x:80\r\n", ""}, {"x:80", "x/y"}, {"Accept", "Host"}, {"Accept", "Authorization"},
	{"Accept", "Idempotency-Key"}, {"Accept", "Origin"}, {"Accept", "Sec-Fetch-Site"},
	{"Accept: */*", "user-agent: Deno/2.9.11"}, {"Accept: */*", goDriver + "Go-http-client/2.0"},
	{"Accept", "Expect"}, {"Accept", "Upgrade"}, {"Accept: */*", "Connection: close, te"},
	{"Accept: */*", "Transfer-Encoding: chunked"}, {"Accept: */*", "transfer-encoding:"},
	{"Accept: */*", "Transfer-Encoding : chunked"}, {"Accept: */*", "Content-Length: 4"},
	{"Accept", " Accept"}, {"Accept", "\tAccept"}, {"Accept:", "Accept"}, {"Accept", ""},
	{"*/*\r\n", "*/*\n"}, {"*/*\r\n", "*/*\r"}, {"*/*", "\x00"}, {"*/*", "\xc5\xbf"},
	{"*/*", strings.Repeat("x", maxHead)}, {"\r\n\r\n", "\r\n\n"},
	{"Content-Length: 4\r\n", ""}, {"Content-Length", "Content\rLength"}, {"Length:", "Length :"},
	{": 4", ": +4"}, {": 4", ": -4"}, {": 4", ": 0x4"}, {": 4", ": 4, 4"}, {": 4", ":\t4"},
	{": 4", ":"}, {": 4", ": 18446744073709551620"}, {": 4", ": 16385"},
}

func TestOnlyPlainRequestsAreTaken(t *testing.T) {
	for n := range len(plain) {
		_, err := parse([]byte(plain[:n]), admission.Small)
		if err != errShortHead && err != errShortBody {
			t.Errorf("%q: %v", plain[:n], err)
		}
	}
	if r, err := parse([]byte(plain+"next"), admission.Small); err != nil || r.size != len(plain) {
		t.Errorf("%+v, %v", r, err)
	}
	if _, err := parse([]byte(strings.Replace(plain, "Accept: */*", goDriver+"Go-http-client/1.1", 1)), admission.Small); err != nil {
		t.Errorf("Go in HTTP/1.1: %v", err)
	}
	for _, o := range oddities {
		odd := strings.Replace(plain, o[0], o[1], 1)
		if _, err := parse([]byte(odd), admission.Small); err != errForeign {
			t.Errorf("%.200q: %v", odd, err)
		}
	}
}

func FuzzParseAgreesWithNetHTTP(f *testing.F) {
	f.Add([]byte(plain + plain))
	f.Add([]byte(strings.Replace(plain, "Accept: */*", "Connection: Close", 1)))
	for _, o := range oddities {
		f.Add([]byte(strings.Replace(plain, o[0], o[1], 1)))
	}
	f.Fuzz(func(t *testing.T, b []byte) {
		ours, err := parse(b, admission.Small)
		if err != nil {
			if err != errForeign && len(b) >= maxRequest {
				t.Fatal("it waits for more than the buffer holds")
			}
			return
		}
		in := bufio.NewReader(bytes.NewReader(b))
		theirs, err := http.ReadRequest(in)
		if err != nil {
			t.Fatal(err)
		}
		body, _ := io.ReadAll(theirs.Body)
		rest, _ := io.ReadAll(in)
		if !bytes.Equal(body, ours.body) || !bytes.Equal(rest, b[ours.size:]) ||
			theirs.Close != ours.close || theirs.Method != http.MethodPost ||
			strings.Split(theirs.URL.Path, "/")[2] != string(ours.database) ||
			theirs.Header.Get("Authorization") != string(ours.authorization) ||
			theirs.Header.Get("Idempotency-Key") != string(ours.key) {
			t.Fatalf("%+v against %+v", ours, theirs)
		}
	})
}

func TestPrintableJudgesEveryByteInEveryPlace(t *testing.T) {
	for _, filler := range []string{" ", "~"} {
		for at := range 19 {
			for c := range 256 {
				b := []byte(strings.Repeat(filler, 19))
				b[at] = byte(c)
				if got, want := printable(b), ' ' <= c && c <= '~'; got != want {
					t.Fatalf("printable(%q) = %v", b, got)
				}
			}
		}
	}
}
