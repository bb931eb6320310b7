//go:build !linux

package local

import (
	"cmp"
	"errors"
	"os/exec"
	"syscall"
)

var errNotLinux = errors.New("confining processes and cutting links need Linux")

func AllowedCPUs() CPUs                            { return nil }
func availableMemory() (int64, error)              { return 0, errNotLinux }
func inMemory(string) bool                         { return false }
func Pin(int, []int) error                         { return errNotLinux }
func (n *Node) Throttle(int) (func() error, error) { return nil, errNotLinux }
func (n *Node) Fill(int64) (func() error, error)   { return nil, errNotLinux }
func (n *Node) Cut(...*Node) (func() error, error) { return nil, errNotLinux }

func spawn(cmd *exec.Cmd, cpus []int) error {
	if len(cpus) > 0 {
		return errNotLinux
	}
	cmd.SysProcAttr = cmp.Or(cmd.SysProcAttr, new(syscall.SysProcAttr))
	cmd.SysProcAttr.Setpgid = true
	return cmd.Start()
}
