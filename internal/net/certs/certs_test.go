package certs

import (
	"crypto/tls"
	"errors"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zephyrline/zephyr/internal/base/event"
)

func createDirectory(t *testing.T) string {
	directory := filepath.Join(t.TempDir(), "certs")
	require.NoError(t, CreateAuthority(directory))
	require.NoError(t, Issue(directory, RoleNode, "store1.example", "192.0.2.1"))
	require.NoError(t, Issue(directory, RoleClient))
	require.NoError(t, Issue(directory, RoleAdmin))
	return directory
}

func loadCredentials(t *testing.T, directory, role string) *Credentials {
	credentials, err := Load(directory, role)
	require.NoError(t, err)
	return credentials
}

// runHandshake returns the role that the server sees, and the errors of both sides.
func runHandshake(t *testing.T, serverConfig, clientConfig *tls.Config, serverName string) (event.Role, error) {
	listener, err := tls.Listen("tcp", "127.0.0.1:0", serverConfig)
	require.NoError(t, err)
	defer listener.Close()
	clientConfig.ServerName = serverName
	clientErrors := make(chan error, 1)
	go func() {
		conn, err := tls.Dial("tcp", listener.Addr().String(), clientConfig)
		if err == nil {
			defer conn.Close()
		}
		clientErrors <- err
	}()
	var accepted net.Conn
	accepted, err = listener.Accept()
	require.NoError(t, err)
	conn := accepted.(*tls.Conn)
	defer conn.Close()
	err = errors.Join(conn.Handshake(), <-clientErrors)
	return GetRole(conn.ConnectionState()), err
}

func TestServerSeesRoleOfClient(t *testing.T) {
	directory := createDirectory(t)
	server := loadCredentials(t, directory, RoleNode).ServerConfig()
	for name, expected := range rolesByName {
		role, err := runHandshake(t, server, loadCredentials(t, directory, name).ClientConfig(), "localhost")
		require.NoError(t, err)
		require.Equal(t, expected, role)
	}
}

func TestClientVerifiesHostName(t *testing.T) {
	node := loadCredentials(t, createDirectory(t), RoleNode)
	for _, host := range []string{"store1.example", "192.0.2.1", "localhost", "127.0.0.1", "::1"} {
		_, err := runHandshake(t, node.ServerConfig(), node.ClientConfig(), host)
		require.NoError(t, err, host)
	}
	_, err := runHandshake(t, node.ServerConfig(), node.ClientConfig(), "store2.example")
	require.ErrorContains(t, err, "store2.example")
}

func TestOnlyNodeCertificateCanServe(t *testing.T) {
	directory := createDirectory(t)
	node := loadCredentials(t, directory, RoleNode)
	for _, role := range []string{RoleClient, RoleAdmin} {
		server := loadCredentials(t, directory, role).ServerConfig()
		_, err := runHandshake(t, server, node.ClientConfig(), "localhost")
		require.ErrorContains(t, err, "failed to verify certificate")

		// The role check holds by itself, as it must for certificates issued by other tools.
		config := node.ClientConfig()
		config.InsecureSkipVerify = true
		_, err = runHandshake(t, server, config, "localhost")
		require.ErrorContains(t, err, `does not have role "node"`)
	}
}

func TestServerRefusesUntrustedClient(t *testing.T) {
	node := loadCredentials(t, createDirectory(t), RoleNode)
	foreign := loadCredentials(t, createDirectory(t), RoleNode).ClientConfig()
	foreign.RootCAs = node.ClientConfig().RootCAs
	_, err := runHandshake(t, node.ServerConfig(), foreign, "localhost")
	require.ErrorContains(t, err, "unknown authority")

	_, err = runHandshake(t, node.ServerConfig(), &tls.Config{RootCAs: foreign.RootCAs}, "localhost")
	require.ErrorContains(t, err, "didn't provide a certificate")
}

func TestReloadAffectsExistingConfig(t *testing.T) {
	directory := createDirectory(t)
	node := loadCredentials(t, directory, RoleNode)
	server := node.ServerConfig()
	require.NoError(t, Issue(directory, RoleNode, "renewed.example"))
	_, err := runHandshake(t, server, node.ClientConfig(), "renewed.example")
	require.Error(t, err)

	require.NoError(t, node.Reload())
	require.NoError(t, os.WriteFile(filepath.Join(directory, "node.key"), []byte("damaged"), keyMode))
	require.ErrorContains(t, node.Reload(), "node.key")
	_, err = runHandshake(t, server, node.ClientConfig(), "renewed.example")
	require.NoError(t, err)
}

func TestEachChangeOfFilesIsReportedOnce(t *testing.T) {
	directory := createDirectory(t)
	node, err := LoadNode(directory, "store1.example")
	require.NoError(t, err)
	require.False(t, node.HasChangedFiles())

	require.NoError(t, Issue(directory, RoleNode, "store2.example"))
	require.True(t, node.HasChangedFiles())
	require.ErrorContains(t, node.Reload(), `advertised host "store1.example"`)
	require.False(t, node.HasChangedFiles())
}

func TestExpiredCertificateIsNamed(t *testing.T) {
	directory := createDirectory(t)
	authority, err := tls.LoadX509KeyPair(getPaths(directory, authorityName))
	require.NoError(t, err)
	template, err := newLeafTemplate(RoleClient, nil)
	require.NoError(t, err)
	template.NotAfter = time.Now().Add(-time.Hour)
	certificate, key, err := createKeyPair(template, &authority)
	require.NoError(t, err)
	certificatePath, keyPath := getPaths(directory, RoleClient)
	require.NoError(t, errors.Join(os.WriteFile(certificatePath, certificate, keyMode), os.WriteFile(keyPath, key, keyMode)))
	_, err = Load(directory, RoleClient)
	require.ErrorContains(t, err, `"CN=Zephyr client,OU=client": x509: certificate has expired`)
}

func TestAuthorityIsNeverOverwritten(t *testing.T) {
	directory := createDirectory(t)
	require.ErrorIs(t, CreateAuthority(directory), ErrAuthorityExists)
	loadCredentials(t, directory, RoleNode)

	output := t.TempDir()
	require.NoError(t, IssueInto(directory, output, RoleClient))
	require.NoFileExists(t, filepath.Join(output, "ca.key"))
	require.ErrorIs(t, CreateAuthority(output), ErrAuthorityExists)
	require.ErrorContains(t, IssueInto(createDirectory(t), output, RoleClient), "does not contain")
	loadCredentials(t, output, RoleClient)
}

func TestKeysArePrivate(t *testing.T) {
	paths, err := filepath.Glob(filepath.Join(createDirectory(t), "*.key"))
	require.NoError(t, err)
	require.Len(t, paths, 4)
	for _, path := range paths {
		info, err := os.Stat(path)
		require.NoError(t, err)
		require.Equal(t, fs.FileMode(0o600), info.Mode().Perm(), path)
	}
}

func TestErrorsNameTheCause(t *testing.T) {
	directory := createDirectory(t)
	require.ErrorContains(t, Issue(directory, "ca"), `unknown role "ca"`)
	require.ErrorContains(t, Issue(directory, RoleClient, "host"), `only for role "node"`)
	require.ErrorContains(t, Issue(directory, RoleNode, "host:7400"), "without a port")
	require.ErrorContains(t, Issue(t.TempDir(), RoleNode), "ca.crt")
	for _, extension := range []string{".crt", ".key"} {
		require.NoError(t, os.Rename(filepath.Join(directory, "client"+extension), filepath.Join(directory, "node"+extension)))
	}
	_, err := Load(directory, RoleNode)
	require.ErrorContains(t, err, `has role "client", expected "node"`)
}

func TestRejectedCertificateIsReportedOnceItBecomesValid(t *testing.T) {
	directory := t.TempDir()
	var certificate, key []byte
	// Each bubble starts at the same time, so the clock of this issuer is ahead of the next one's.
	synctest.Test(t, func(t *testing.T) {
		require.NoError(t, CreateAuthority(directory))
		require.NoError(t, Issue(directory, RoleClient))
		time.Sleep(maxClockSkew + time.Minute)
		authority, err := tls.LoadX509KeyPair(getPaths(directory, authorityName))
		require.NoError(t, err)
		template, err := newLeafTemplate(RoleClient, nil)
		require.NoError(t, err)
		certificate, key, err = createKeyPair(template, &authority)
		require.NoError(t, err)
	})
	synctest.Test(t, func(t *testing.T) {
		credentials := loadCredentials(t, directory, RoleClient)
		certificatePath, keyPath := getPaths(directory, RoleClient)
		require.NoError(t, os.WriteFile(certificatePath, certificate, 0o600))
		require.NoError(t, os.WriteFile(keyPath, key, 0o600))
		require.Error(t, credentials.Reload())
		require.False(t, credentials.HasChangedFiles())

		time.Sleep(2 * time.Minute)
		require.True(t, credentials.HasChangedFiles())
		require.NoError(t, credentials.Reload())
		require.False(t, credentials.HasChangedFiles())
	})
}
