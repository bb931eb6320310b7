// This file is laid over cmd/flotilla to give a node a wrong wall clock. The file "clock" in its working directory
// has the seconds to add, and may change. It takes the place of the runtime's pointer into the vDSO.
package main

/*
#include <time.h>

volatile long wrong_by;

int wrong_clock(clockid_t id, struct timespec *now) {
	int result = clock_gettime(id, now);
	now->tv_sec += id == CLOCK_REALTIME ? wrong_by : 0;
	return result;
}
*/
import "C"

import (
	"os"
	"strconv"
	"time"
	"unsafe"
)

//go:linkname readClock runtime.vdsoClockgettimeSym
var readClock uintptr

func init() {
	follow := func() {
		text, _ := os.ReadFile("clock")
		if seconds, err := strconv.Atoi(string(text)); err == nil {
			C.wrong_by = C.long(seconds)
		}
	}
	follow()
	readClock = uintptr(unsafe.Pointer(C.wrong_clock))
	go func() {
		for range time.Tick(10 * time.Millisecond) {
			follow()
		}
	}()
}
