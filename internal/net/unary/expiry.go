package unary

import "context"

type expiryKey struct{}

// WithConnectionExpiry returns a ConnContext whose connection is asked to close once expiry has ended. Its requests still run to their end.
func WithConnectionExpiry(ctx, expiry context.Context) context.Context {
	return context.WithValue(ctx, expiryKey{}, expiry)
}

// GetConnectionExpiry returns the argument of WithConnectionExpiry, or else a context that never ends.
func GetConnectionExpiry(ctx context.Context) context.Context {
	if expiry, isSet := ctx.Value(expiryKey{}).(context.Context); isSet {
		return expiry
	}
	return context.Background()
}
