package lsm

import (
	"testing"

	"github.com/zephyrline/zephyr/internal/storage/storagetest"
)

func TestConformance(t *testing.T) { storagetest.Run(t, Open) }
