package main

import (
	"io"
	"log"
	"math/rand"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"sync/atomic"
	"time"
)

// The nodes reach the S3 server through a proxy that fails. The recorder reads from the server itself.
// Both addresses are in the recorder's own network namespace.
const s3Server, s3Proxy = "127.0.0.1:900", "10.9.1.1:901"

var bucketFault atomic.Value // its name

func bucketAt(address string) string {
	if !*s3 {
		return "file://" + work + "/bucket"
	}
	return "s3://bucket/prod?region=us-east-1&endpoint=http://" + address
}

// startS3 comes before the nodes, which inherit its keys.
func startS3() {
	os.Setenv("AWS_ACCESS_KEY_ID", "record")
	os.Setenv("AWS_SECRET_ACCESS_KEY", "not-a-secret")
	sh("mkdir -p %[1]s/s3/bucket %[1]s/meta", work)
	server := exec.Command(os.Getenv("WORKERS")+"/../../../bin/versitygw", "--port", s3Server, "--access", "record", "--secret", "not-a-secret",
		"--keep-alive", "--quiet", "posix", "--sidecar", work+"/meta", work+"/s3")
	server.Stderr = os.Stderr
	if err := server.Start(); err != nil {
		fatal("%v", err)
	}
	l, err := net.Listen("tcp", s3Proxy)
	if err != nil {
		fatal("%v", err)
	}
	proxy := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: s3Server})
	proxy.ErrorLog = log.New(io.Discard, "", 0)
	go http.Serve(l, misbehave(proxy))
}

func misbehave(sound http.Handler) http.HandlerFunc {
	return func(w http.ResponseWriter, req *http.Request) {
		refuse := func(status int, code string) {
			io.Copy(io.Discard, req.Body)
			w.WriteHeader(status)
			io.WriteString(w, "<Error><Code>"+code+"</Code></Error>")
		}
		for bucketFault.Load() == "bucket-hangs" {
			time.Sleep(ms(10))
		}
		switch fault := bucketFault.Load(); {
		case fault == "bucket-cut":
			panic(http.ErrAbortHandler)
		case fault == "bucket-busy":
			refuse(503, "SlowDown")
		case fault == "bucket-full" && req.Method == "PUT":
			refuse(507, "InsufficientStorage")
		case fault == "bucket-mute" && rand.Intn(2) == 0: // it does what was asked, and the answer is lost
			sound.ServeHTTP(httptest.NewRecorder(), req)
			panic(http.ErrAbortHandler)
		default:
			sound.ServeHTTP(w, req)
		}
	}
}
