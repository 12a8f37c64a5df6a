package pagetoken

import (
	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	"github.com/zephyrline/zephyr/internal/base/keys"
)

// A token of ListVersions holds what follows the request's bucket and prefix in a position of keys.History.

// EncodeVersions returns the token that continues request at position.
func EncodeVersions(clusterID uint64, request *zephyrv1.ListVersionsRequest, position []byte) string {
	return getVersionsScope(request).encodeToken(clusterID, position[len(getVersionsPrefix(request)):])
}

// GetVersionsStart is like GetStartKey, and returns a position in keys.History.
func GetVersionsStart(clusterID uint64, request *zephyrv1.ListVersionsRequest) ([]byte, error) {
	if request.PageToken != "" {
		suffix, err := getVersionsScope(request).decodeToken(clusterID, request.PageToken)
		return append(getVersionsPrefix(request), suffix...), err
	}
	listing := keys.GetListFields(request)
	switch startKey := getFirstStartKey(listing); {
	case startKey == nil:
		return nil, nil
	case request.StartAfterVersion != nil && startsDirectlyAfter(listing, startKey):
		return append(keys.AppendVersionKey(nil, keys.Encode(request.Bucket, request.StartAfter), *request.StartAfterVersion), 0), nil
	default:
		return keys.History.GetBound(startKey), nil
	}
}

func getVersionsScope(request *zephyrv1.ListVersionsRequest) scope {
	return scope{request.Bucket, request.Prefix, request.Delimiter, keys.History.Name}
}

func getVersionsPrefix(request *zephyrv1.ListVersionsRequest) []byte {
	return keys.History.GetBound(keys.Encode(request.Bucket, request.Prefix))
}
