//go:build !linux

package local

import (
	"errors"
	"os/exec"
	"syscall"
)

var errNotLinux = errors.New("confining processes and cutting links need Linux")

func AllowedCPUs() CPUs                            { return nil }
func (n *Node) limitMemory(int64) error            { return errNotLinux }
func InMemory(string) bool                         { return false }
func Pin(int, []int) error                         { return errNotLinux }
func (n *Node) Throttle(int) (func() error, error) { return nil, errNotLinux }
func (n *Node) Cut(...*Node) (func() error, error) { return nil, errNotLinux }

func StartOn(cmd *exec.Cmd, cpus []int) error {
	if len(cpus) > 0 {
		return errNotLinux
	}
	return cmd.Start()
}

func (n *Node) spawn(cmd *exec.Cmd) error {
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	return StartOn(cmd, n.cpus)
}
