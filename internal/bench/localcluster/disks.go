package localcluster

import (
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"

	"golang.org/x/sys/unix"
)

// Wipe kills the named node and empties its data directory. Restart starts it again.
func (c *Cluster) Wipe(name string) error {
	return c.useMember(name, func(m *member) error {
		m.process.stop(syscall.SIGKILL)
		if err := os.RemoveAll(m.DataDirectory); err != nil {
			return err
		}
		return os.Mkdir(m.DataDirectory, 0o700)
	})
}

// SaveDisk copies the named node's data directory. A running node is paused meanwhile, so the
// copy is what a crash would have left.
func (c *Cluster) SaveDisk(name string) error {
	return c.useMember(name, func(m *member) error {
		if !m.isPaused && m.process.isRunning() {
			m.process.sendSignal(syscall.SIGSTOP)
			defer m.process.sendSignal(syscall.SIGCONT)
			// This returns once all threads have stopped, and fails only if the process is gone.
			_ = unix.Waitid(unix.P_PID, m.PID, &unix.Siginfo{}, unix.WSTOPPED|unix.WEXITED|unix.WNOWAIT, nil)
		}
		return replaceDirectory(c.getPath("saved", name), m.DataDirectory)
	})
}

// RestoreDisk kills the named node and replaces its data directory with the copy from SaveDisk.
// Restart starts it again.
func (c *Cluster) RestoreDisk(name string) error {
	return c.useMember(name, func(m *member) error {
		if _, err := os.Stat(c.getPath("saved", name)); err != nil {
			return err
		}
		m.process.stop(syscall.SIGKILL)
		return replaceDirectory(m.DataDirectory, c.getPath("saved", name))
	})
}

// replaceDirectory makes destination a copy of source.
func replaceDirectory(destination, source string) error {
	if err := os.RemoveAll(destination); err != nil {
		return err
	}
	return fs.WalkDir(os.DirFS(source), ".", func(path string, entry fs.DirEntry, err error) error {
		from, to := filepath.Join(source, path), filepath.Join(destination, path)
		switch {
		case err != nil:
			return err
		case entry.IsDir():
			return os.MkdirAll(to, 0o700)
		case filepath.Ext(path) == ".table":
			// Tables are immutable and hold most of the bytes, so a link keeps the pause short.
			return os.Link(from, to)
		default:
			return copyFile(to, from)
		}
	})
}

func copyFile(destination, source string) error {
	input, err := os.Open(source)
	if err != nil {
		return err
	}
	defer input.Close()
	output, err := os.Create(destination)
	if err != nil {
		return err
	}
	if _, err := io.Copy(output, input); err != nil {
		output.Close()
		return err
	}
	return output.Close()
}
