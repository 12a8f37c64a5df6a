package main

import (
	"cmp"
	"errors"
	"fmt"
	"path/filepath"
	"slices"

	"github.com/spf13/cobra"

	"github.com/zephyrline/zephyr/internal/net/certs"
)

func newCertsCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "certs",
		Short: "Issue certificates for mutual TLS",
		Long: `Issue certificates for mutual TLS.

The first run creates an authority in --dir: ca.crt and ca.key. Each run writes
ROLE.crt and ROLE.key for each role, and replaces an earlier pair. Keep ca.key
off the servers: use --out for a directory that has only what one machine needs.

Roles: "node" for stores, witnesses and caches; "client" for the metadata API;
"admin" for operations, init and profiling; "proxy" for "zephyr proxy", with the
permissions of a client.`,
		Example: `  zephyr certs --dir authority --roles node --hosts s1.example.com,10.0.0.1 --out s1
  zephyr certs --dir authority --roles client --out frontend`,
		Args: cobra.NoArgs,
	}
	allRoles := []string{certs.RoleNode, certs.RoleClient, certs.RoleAdmin, certs.RoleProxy}
	flags := command.Flags()
	authorityDirectory := flags.String("dir", "certs", "`DIR` of the authority")
	outputDirectory := flags.String("out", "", "`DIR` for the certificates and a copy of ca.crt (default: --dir)")
	roles := flags.StringSlice("roles", []string{certs.RoleNode, certs.RoleClient, certs.RoleAdmin}, "`ROLE,...` to issue")
	hosts := flags.StringSlice("hosts", nil, "`HOST,...` for which the node certificate, or else that of the proxy, is valid, besides loopback")

	command.RunE = func(command *cobra.Command, _ []string) error {
		for _, role := range *roles {
			if !slices.Contains(allRoles, role) {
				return newUsageError("--roles has %q, expected node, client, admin or proxy", role)
			}
		}
		if len(*hosts) > 0 && !slices.ContainsFunc(*roles, certs.IsServerRole) {
			return newUsageError("--hosts applies only to the node certificate or that of a proxy, but --roles is %q", *roles)
		}
		// A gRPC or JSON caller checks only the host name, so a proxy must not get those of a node.
		hostsByRole := map[string][]string{certs.RoleNode: *hosts}
		if !slices.Contains(*roles, certs.RoleNode) {
			hostsByRole[certs.RoleProxy] = *hosts
		}
		if err := certs.CreateAuthority(*authorityDirectory); err == nil {
			fmt.Fprintln(command.OutOrStdout(), "created the authority", filepath.Join(*authorityDirectory, "ca.crt"))
		} else if !errors.Is(err, certs.ErrAuthorityExists) {
			return err
		}
		directory := cmp.Or(*outputDirectory, *authorityDirectory)
		for _, role := range *roles {
			if err := certs.IssueInto(*authorityDirectory, directory, role, hostsByRole[role]...); err != nil {
				return err
			}
			fmt.Fprintln(command.OutOrStdout(), "issued", filepath.Join(directory, role+".crt"))
		}
		return nil
	}
	return command
}
