package certs

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAppendedAuthorityIsTrustedOrReported(t *testing.T) {
	directory, otherDirectory := createDirectory(t), createDirectory(t)
	readAuthority := func(directory string) string {
		content, err := os.ReadFile(filepath.Join(directory, "ca.crt"))
		require.NoError(t, err)
		return string(content)
	}
	own, other := readAuthority(directory), readAuthority(otherDirectory)
	for name, test := range map[string]struct{ content, expectedError string }{
		"byte order marks":   {content: "\uFEFF" + own + "\uFEFF" + other},
		"CRLF and a comment": {content: own + "# next\r\n" + strings.ReplaceAll(other, "\n", "\r\n")},
		"disabled authority": {content: "# " + strings.ReplaceAll(strings.TrimSpace(own), "\n", "\n# ") + "\n" + own + other},
		"no newline":         {strings.TrimSpace(own) + other, "of the 2 certificates"},
		"indentation":        {own + " " + other, "only 1 of the 2 certificates"},
		"truncation":         {own + other[:len(other)/2], "only 1 of the 2 certificates"},
		"invalid DER":        {own + "-----BEGIN CERTIFICATE-----\nAAAA\n-----END CERTIFICATE-----\n", "parse certificate 2"},
		"UTF-16":             {own + "\xff\xfe" + strings.Join(strings.Split(other, ""), "\x00") + "\x00", "UTF-16"},
	} {
		t.Run(name, func(t *testing.T) {
			require.NoError(t, os.WriteFile(filepath.Join(directory, "ca.crt"), []byte(test.content), 0o600))
			node, err := Load(directory, RoleNode)
			if test.expectedError != "" {
				require.ErrorContains(t, err, test.expectedError)
				return
			}
			require.NoError(t, err)
			config := loadCredentials(t, otherDirectory, RoleClient).ClientConfig()
			config.RootCAs = node.ClientConfig().RootCAs
			_, err = runHandshake(t, node.ServerConfig(), config, "localhost")
			require.NoError(t, err)
		})
	}
}
