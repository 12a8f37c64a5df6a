package localcluster

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
)

// buildCommand returns the command line of the process of owner, which has no host.
func (c *Cluster) buildCommand(owner placement) []string {
	guest, hasGuest := c.layout.findGuest(owner.Name)
	memoryMiB := c.resources.getMemoryMiB(owner.Role)
	if hasGuest {
		memoryMiB += c.resources.getMemoryMiB(guest.Role)
	}
	command := []string{
		c.options.Binary, owner.Role,
		"--name", owner.Name,
		"--cell", strconv.Itoa(owner.Cell),
		"--listen", owner.Address,
		"--http-listen", owner.HTTPAddress,
		"--join", strings.Join(c.layout.getAddresses(RoleStore, owner.Cell), ","),
		// Each process stands for a machine of its own.
		"--machine", owner.Name,
		"--memory", fmt.Sprintf("%dMiB", memoryMiB),
	}
	if owner.Role == RoleCache {
		command = append(command, c.buildCacheArguments(owner)...)
	} else {
		command = append(command, "--data-dir", c.getPath("data", owner.Name))
	}
	if owner.Role == RoleStore && c.options.DisableLoadSplits {
		command = append(command, "--no-load-splits")
	}
	if c.options.TLS {
		command = append(command, "--certs-dir", c.CertificateDirectory())
	}
	if c.options.EnableFaults {
		command = append(command, "--enable-fault-injection")
	}
	if hasGuest {
		arguments := []string{"--name", guest.Name, "--listen", guest.Address, "--http-listen", guest.HTTPAddress}
		for _, argument := range slices.Concat(arguments, c.buildCacheArguments(owner), c.options.ExtraArguments[RoleCache]) {
			if flag, isFlag := strings.CutPrefix(argument, "--"); isFlag {
				argument = "--cache-" + flag
			}
			command = append(command, argument)
		}
	}
	return append(command, c.options.ExtraArguments[owner.Role]...)
}

// buildCacheArguments returns the flags of "zephyr cache" for the cache in the process of owner.
func (c *Cluster) buildCacheArguments(owner placement) (arguments []string) {
	if c.resources.cpusByName[owner.Name] == nil {
		arguments = append(arguments, "--threads", strconv.Itoa(c.resources.threadsPerCache))
	}
	if c.resources.entriesPerCache != 0 {
		arguments = append(arguments, "--max-entries", strconv.FormatInt(c.resources.entriesPerCache, 10))
	}
	return arguments
}
