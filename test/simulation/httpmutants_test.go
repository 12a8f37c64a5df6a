package simulation

func init() { mutants = append(mutants, httpMutants...) }

// httpMutants remove the rules of the handlers that bypass net/http and Connect.
var httpMutants = []mutant{
	{"direct-handler-serves-anonymous-client", "internal/server/httpapi", replace("server/httpapi", " || !conn.isClient() ||", " ||")},
	{"direct-handler-serves-any-host", "internal/server/httpapi", replace("server/httpapi", " || !h.IsHostAllowed(request.Host)", "")},
	{"direct-handler-serves-browser", "internal/server/httpapi", replace("server/httpapi", `case "origin", `, "case ")},
	{"direct-handler-takes-late-reply", "internal/server/httpapi", replace("server/httpapi", "c.receiver = nil //", "//")},
	{"direct-handler-ignores-transfer-encoding", "internal/net/h1server", replace("net/h1server", `"transfer-encoding", `, "")},
	{"direct-handler-takes-truncated-body", "internal/server/httpapi", replace("net/h1server", "err = io.ErrUnexpectedEOF", "")},
	{"direct-handler-parses-unread-body", "internal/net/h1server", replace("net/h1server", " + int(b.remainingBytes)", "")},
}
