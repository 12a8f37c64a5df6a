package localcluster

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/zephyrline/zephyr/internal/client/adminclient"
	"github.com/zephyrline/zephyr/internal/control/bootstrap"
	"github.com/zephyrline/zephyr/internal/net/certs"
)

const (
	// startTimeout bounds Start, in addition to its context.
	startTimeout            = 5 * time.Minute
	maxConcurrentBootstraps = 16
)

// Start creates or resumes the cluster in options.Directory. It returns once every node is ready
// and every range has a leader and witnesses. ctx bounds only the start.
func Start(ctx context.Context, options Options) (*Cluster, error) {
	if err := options.normalize(); err != nil {
		return nil, err
	}
	directoryLock, err := lockDirectory(options.Directory)
	if err != nil {
		return nil, err
	}
	launcher, err := newLauncher(options.ServerCPUs, options.ServerMemoryBytes)
	if err != nil {
		return nil, errors.Join(err, directoryLock.Close())
	}
	c := &Cluster{options: options, directoryLock: directoryLock, launcher: launcher}
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	if err := c.start(ctx); err != nil {
		return nil, errors.Join(err, c.Stop())
	}
	return c, nil
}

func (c *Cluster) start(ctx context.Context) (err error) {
	if err := os.RemoveAll(c.getPath("cluster.json")); err != nil {
		return err
	}
	if err := c.prepareLayout(); err != nil {
		return err
	}
	if c.resources, err = divideResources(&c.options, c.layout); err != nil {
		return err
	}
	if err := prepareCertificates(c.CertificateDirectory()); err != nil {
		return err
	}
	if c.httpClient, err = adminclient.NewHTTPClient(c.CertificateDirectory()); err != nil {
		return err
	}
	if err := os.MkdirAll(c.getPath("logs"), 0o755); err != nil {
		return err
	}
	if err := c.addMembers(c.layout.Nodes); err != nil {
		return err
	}
	for _, node := range c.layout.Nodes {
		if err := c.waitUntilOK(ctx, node.Name, adminclient.HealthPath); err != nil {
			return err
		}
	}
	if err := c.bootstrapCells(ctx); err != nil {
		return err
	}
	if err := c.WaitUntilServing(ctx); err != nil {
		return err
	}
	return c.writeManifest()
}

// lockDirectory creates directory and keeps other clusters out until the result is closed.
func lockDirectory(directory string) (*os.File, error) {
	if err := os.MkdirAll(directory, 0o755); err != nil {
		return nil, err
	}
	file, err := os.Open(directory)
	if err != nil {
		return nil, err
	}
	if err := unix.Flock(int(file.Fd()), unix.LOCK_EX|unix.LOCK_NB); err != nil {
		file.Close()
		return nil, fmt.Errorf("directory %s is locked by another running cluster: %w", directory, err)
	}
	return file, nil
}

func (c *Cluster) prepareLayout() (err error) {
	if c.layout, err = loadLayout(c.getPath("layout.json")); err != nil {
		return err
	}
	for _, node := range c.layout.Nodes {
		c.ports.reserve(node.Address)
		c.ports.reserve(node.HTTPAddress)
	}
	requestedAddress := formatAddress(c.options.Port)
	c.ports.reserve(requestedAddress)
	if err := c.layout.grow(&c.options, &c.ports); err != nil {
		return err
	}
	if err := c.saveLayout(); err != nil {
		return err
	}
	if c.options.Port != 0 {
		index := slices.IndexFunc(c.layout.Nodes, func(node placement) bool { return node.Role == RoleCache })
		c.layout.Nodes[index].HTTPAddress = requestedAddress
	}
	return nil
}

// prepareCertificates fills directory, unless it is "" or already complete.
func prepareCertificates(directory string) error {
	if directory == "" {
		return nil
	}
	if _, err := os.Stat(filepath.Join(directory, "ca.crt")); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err := certs.CreateAuthority(directory); err != nil {
		return err
	}
	for _, role := range []string{certs.RoleNode, certs.RoleClient, certs.RoleAdmin, certs.RoleProxy} {
		if err := certs.Issue(directory, role); err != nil {
			return err
		}
	}
	return nil
}

func (c *Cluster) bootstrapCells(ctx context.Context) error {
	credentials, err := adminclient.LoadCredentials(c.CertificateDirectory(), certs.RoleAdmin)
	if err != nil {
		return err
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentBootstraps)
	for cell := c.layout.BootstrappedCellCount + 1; cell <= c.layout.countCells(); cell++ {
		config := bootstrap.Config{
			Credentials:    credentials,
			StoreAddresses: c.layout.getAddresses(RoleStore, cell)[:founderCount],
		}
		foundCell := func() error {
			if _, err := bootstrap.FoundCell(ctx, config); err != nil {
				return fmt.Errorf("bootstrap cell %d: %w", cell, err)
			}
			return nil
		}
		if cell > 1 {
			config.JoinAddresses = c.layout.getAddresses(RoleStore, 1)[:founderCount]
			group.Go(foundCell)
		} else if err := foundCell(); err != nil {
			return err
		}
	}
	if err := group.Wait(); err != nil {
		return err
	}
	c.layout.BootstrappedCellCount = c.layout.countCells()
	return c.saveLayout()
}
