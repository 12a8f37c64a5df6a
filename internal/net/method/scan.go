package method

import (
	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/admission"
	"github.com/zephyrline/zephyr/internal/base/clusterversion"
	"github.com/zephyrline/zephyr/internal/base/keys"
)

var scanDefinition = definition[zephyrv1.ScanRequest]{
	Properties: Properties{Kind: KindPage, Class: admission.ClassBackground, MinVersion: clusterversion.V5},
	wrap:       func(r *zephyrv1.ScanRequest) *wire.Message { return &wire.Message{Body: &wire.Message_Scan{Scan: r}} },
	unwrap:     (*wire.Message).GetScan,
	validate:   keys.ValidateScan,
	getTarget: func(r *zephyrv1.ScanRequest) Target {
		return raiseToSpan(Target{Account: r.GetAccount(), Bucket: r.GetBucket(), Key: r.GetPrefix()}, r.GetSpan())
	},
	estimateReplyBytes: func(*zephyrv1.ScanRequest) int { return keys.MaxPageBytes + keys.MaxObjectBytes },
}
