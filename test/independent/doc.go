// Package independent checks Flotilla from outside. It was written from the documents alone, and
// shares no code with the server or with the other tests.
//
// It starts five secure nodes, records what clients send and get while the nodes fail, and then
// holds that record against the replicas' files. journal/measurements/independent-check.md lists the promises.
//
//	go test ./test/independent                                      # a few minutes
//	go test ./test/independent -v -timeout 0 -faults all -for 20m   # every fault, shuffled
//	go test ./test/independent -args -help                          # the other flags
package independent
