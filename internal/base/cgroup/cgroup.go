// Package cgroup reads and sets memory limits through Linux control groups, version 1 or 2.
package cgroup

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"
)

const mountDirectory = "/sys/fs/cgroup"

// Group is a control group of the memory controller.
type Group struct {
	directory  string
	isVersion2 bool
}

// GetUsableMemory returns the lowest of the machine's memory and the limits of this process's
// control group and its ancestors, in bytes.
func GetUsableMemory() (int64, error) {
	var info unix.Sysinfo_t
	if err := unix.Sysinfo(&info); err != nil {
		return 0, fmt.Errorf("read the memory size: %w", err)
	}
	usableBytes := int64(info.Totalram) * int64(info.Unit)
	if group, err := findOwnGroup(); err == nil {
		usableBytes = min(usableBytes, group.readEffectiveLimit(mountDirectory, usableBytes))
	}
	return usableBytes, nil
}

// Create returns a new group below this process's own. Its members together can use limitBytes of
// memory, page cache included.
func Create(limitBytes int64) (*Group, error) {
	parent, err := findOwnGroup()
	if err != nil {
		return nil, err
	}
	if parent.isVersion2 {
		if err := parent.enableChildren(); err != nil {
			return nil, fmt.Errorf("%w (run under `systemd-run --user --scope -p Delegate=yes`)", err)
		}
	}
	directory, err := os.MkdirTemp(parent.directory, "zephyr-")
	if err != nil {
		return nil, fmt.Errorf("create a cgroup: %w", err)
	}
	group := &Group{directory: directory, isVersion2: parent.isVersion2}
	if err := group.writeFile(group.getLimitFileName(), strconv.FormatInt(limitBytes, 10)); err != nil {
		return nil, errors.Join(err, group.Remove())
	}
	return group, nil
}

// AddProcess moves the process pid into the group.
func (g *Group) AddProcess(pid int) error { return g.writeFile("cgroup.procs", strconv.Itoa(pid)) }

// Remove deletes the group, whose processes must have exited.
func (g *Group) Remove() error { return os.Remove(g.directory) }

func findOwnGroup() (*Group, error) {
	membership, err := os.ReadFile("/proc/self/cgroup")
	if err != nil {
		return nil, err
	}
	return parseMembership(string(membership), mountDirectory)
}

// parseMembership returns the memory group in the content of /proc/PID/cgroup.
func parseMembership(membership, mountDirectory string) (*Group, error) {
	var unified *Group
	for line := range strings.Lines(membership) {
		fields := strings.SplitN(strings.TrimSpace(line), ":", 3)
		switch {
		case len(fields) != 3:
		case slices.Contains(strings.Split(fields[1], ","), "memory"):
			return &Group{directory: filepath.Join(mountDirectory, "memory", fields[2])}, nil
		case fields[1] == "":
			unified = &Group{directory: filepath.Join(mountDirectory, fields[2]), isVersion2: true}
		}
	}
	if unified == nil {
		return nil, errors.New("the system has no cgroup memory controller")
	}
	return unified, nil
}

// readEffectiveLimit returns the lowest of limitBytes and the limits from g up to rootDirectory.
// Missing directories are skipped, because a container sees its own group at the mount point.
func (g *Group) readEffectiveLimit(rootDirectory string, limitBytes int64) int64 {
	for directory := g.directory; strings.HasPrefix(directory, rootDirectory); directory = filepath.Dir(directory) {
		content, _ := os.ReadFile(filepath.Join(directory, g.getLimitFileName()))
		if value, err := strconv.ParseInt(strings.TrimSpace(string(content)), 10, 64); err == nil {
			limitBytes = min(limitBytes, value)
		}
	}
	return limitBytes
}

// enableChildren gives the memory controller to the children of a version 2 group. The kernel
// refuses while the group has processes of its own, so this process then moves to a leaf.
func (g *Group) enableChildren() error {
	err := g.writeFile("cgroup.subtree_control", "+memory")
	if !errors.Is(err, unix.EBUSY) {
		return err
	}
	leaf := &Group{directory: filepath.Join(g.directory, "zephyr-launcher"), isVersion2: true}
	if err := os.Mkdir(leaf.directory, 0o755); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	if err := leaf.AddProcess(os.Getpid()); err != nil {
		return errors.Join(err, leaf.Remove())
	}
	if err := g.writeFile("cgroup.subtree_control", "+memory"); err != nil {
		return errors.Join(err, g.AddProcess(os.Getpid()), leaf.Remove())
	}
	return nil
}

func (g *Group) getLimitFileName() string {
	if g.isVersion2 {
		return "memory.max"
	}
	return "memory.limit_in_bytes"
}

// writeFile never creates the file, so it fails on a directory that is not a control group.
func (g *Group) writeFile(name, value string) error {
	file, err := os.OpenFile(filepath.Join(g.directory, name), os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	_, err = file.WriteString(value)
	return errors.Join(err, file.Close())
}
