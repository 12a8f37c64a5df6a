package cache

import (
	"fmt"
	"math/rand/v2"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/store/writeop"
)

func decodeWrite(write *wire.Write, accountName, requestID string) *wire.Message {
	return writeop.Decode(write).BuildRequest(accountName, requestID)
}

func hashRequest(write *wire.Write, requestID string) { writeop.HashRequest(write, requestID) }

func hashPayload(write *wire.Write) { writeop.HashPayload(write) }

func generateRequestID(random *rand.Rand) string {
	return fmt.Sprintf("%016x%016x", random.Uint64(), random.Uint64())
}
