package simulation

func init() { mutants = append(mutants, limitMutants...) }

// limitMutants break the rules that bound what a client can make a node hold or do.
var limitMutants = []mutant{
	{"frame-type-is-not-checked", "internal/net/transport", replace("net/transport", "err = d.policy.Check(d.payload)", "")},
	{"frame-size-ignores-role", "internal/net/transport", replace("net/transport", "return d.policy.MaxBytes", "")},
	{"datagram-skips-frame-policy", "internal/net/transport", replace("net/transport", "frameDecoder{policy: c.decoder.policy}", "frameDecoder{}")},
	{"unread-output-is-free", "internal/net/transport", replace("net/transport", " + c.backlog.Cap()", "")},
	{"iteration-reads-every-client", "internal/net/transport", replace("net/transport", "return s.clientWorkBytes < maxClientWorkBytes", "return true")},
	{"cached-value-is-not-reserved", "internal/cache", replace("cache", "return missingBytes <= 0 ||", "return true ||")},
	{"stalled-work-has-no-share", "internal/client/clientcore", replace("base/admission", "	if !b.TryAcquire(stalled) {", "	if b.Charge(stalled); false {")},
	{"connection-memory-ignores-accounts", "internal/cache", replace("base/admission", "!b.HasShare(Holding{r.Holder, byteCount}, freeBytes) ||", "freeBytes < 0 ||")},
	{"limits-follow-routes", scenariosPackage, replace("cache", "update.Settings != nil && ", "false && ")},
	{"http-body-is-not-reserved", "internal/server/httpapi", replace("server/httpapi", "b.reservation.reserve(decodedInputFactor * count)", "b.reservation.reserve(0)")},
}
