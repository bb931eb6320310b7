package volume

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// queueDepth is how many operations the kernel has under way on a loop device.
const queueDepth = 128

// A loop is a loop device made for one volume. A shared one would keep its settings afterwards.
type loop struct {
	number int
	fd     int
}

func (l *loop) name() string { return fmt.Sprint("loop", l.number) }

func loopControl(request uint, number int) error {
	fd, err := unix.Open("/dev/loop-control", unix.O_RDWR, 0)
	if err != nil {
		return err
	}
	defer unix.Close(fd)
	return unix.IoctlSetInt(fd, request, number)
}

// attach puts a new loop device on a file.
func attach(path string, dirty int64) (*loop, error) {
	l, err := &loop{fd: -1}, error(unix.EEXIST)
	for err == unix.EEXIST {
		l.number = 1000 + rand.IntN(100_000) // others take the lowest that is free
		err = loopControl(unix.LOOP_CTL_ADD, l.number)
	}
	if err != nil {
		return nil, fmt.Errorf("this machine does not let loop devices be made: %w", err)
	}
	if err := l.configure(path, dirty); err != nil {
		if l.release(); errors.Is(err, unix.EBUSY) { // it was the only free one, and a `mount -o loop` was quicker
			return attach(path, dirty)
		}
		return nil, errors.Join(fmt.Errorf("setting up /dev/%s: %w", l.name(), err), l.remove())
	}
	return l, nil
}

func (l *loop) configure(path string, dirty int64) error {
	file, err := unix.Open(path, unix.O_RDWR|unix.O_DIRECT, 0)
	if err != nil {
		return err
	}
	defer unix.Close(file)
	if l.fd, err = unix.Open("/dev/"+l.name(), unix.O_RDWR, 0); err != nil {
		return err
	}
	// Without direct I/O a loop device does one operation at a time.
	err = unix.IoctlLoopConfigure(l.fd, &unix.LoopConfig{
		Fd: uint32(file), Size: 512,
		Info: unix.LoopInfo64{Flags: unix.LO_FLAGS_DIRECT_IO | unix.LO_FLAGS_AUTOCLEAR},
	})
	set := func(setting string, value any) {
		if err == nil {
			err = os.WriteFile("/sys/block/"+l.name()+"/"+setting, fmt.Append(nil, value), 0)
		}
	}
	// As Linux sets up a cloud's NVMe volume, whatever this machine's defaults are.
	set("queue/write_cache", "write through")
	set("queue/scheduler", "none")
	set("queue/rotational", 0)
	set("queue/max_sectors_kb", largestOperation>>10)
	set("queue/read_ahead_kb", 128)
	if dirty > 0 && err == nil {
		set("bdi/strict_limit", 1)
		if set("bdi/max_bytes", dirty); err != nil {
			return fmt.Errorf("limiting its dirty pages needs Linux 6.2: %w", err)
		}
	}
	return err
}

// release lets the device detach itself as soon as nothing is mounted on it.
func (l *loop) release() { _ = unix.Close(l.fd) } // it fails only if it was never opened

// remove waits for those who merely look at new devices, such as udev, to close it.
func (l *loop) remove() (err error) {
	for range 500 {
		if err = loopControl(unix.LOOP_CTL_REMOVE, l.number); err != unix.EBUSY {
			break
		}
		time.Sleep(10 * time.Millisecond)
	}
	return os.NewSyscallError("removing /dev/"+l.name(), err)
}
