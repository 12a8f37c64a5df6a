package localcluster

import "slices"

// SetBinary makes the named node run the zephyr binary at path from its next Restart on.
func (c *Cluster) SetBinary(name, path string) error {
	return c.useMember(name, func(m *member) error {
		m.Command = slices.Concat([]string{path}, m.Command[1:])
		return nil
	})
}
