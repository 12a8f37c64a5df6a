package certs

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zephyrline/zephyr/internal/base/event"
)

func TestProxyCertificateIsAClientThatServesOnlyAsAProxy(t *testing.T) {
	const proxyAddress, cacheAddress = "localhost:7431", "localhost:7401"
	directory := createDirectory(t)
	require.NoError(t, Issue(directory, RoleProxy))
	node, proxy, client := loadCredentials(t, directory, RoleNode), loadCredentials(t, directory, RoleProxy), loadCredentials(t, directory, RoleClient)
	client.TrustProxy(proxyAddress)

	role, err := runHandshake(t, node.ServerConfig(), proxy.ClientConfig(), "localhost")
	require.NoError(t, err)
	require.Equal(t, event.RoleClient, role)
	_, err = runHandshake(t, proxy.ServerConfig(), client.GetDialConfig(proxyAddress), "localhost")
	require.NoError(t, err)
	_, err = runHandshake(t, proxy.ServerConfig(), client.GetDialConfig(cacheAddress), "localhost")
	require.ErrorContains(t, err, `does not have role "node"`)
	_, err = runHandshake(t, node.ServerConfig(), client.GetDialConfig(proxyAddress), "localhost")
	require.ErrorContains(t, err, `does not have role "proxy"`)
}
