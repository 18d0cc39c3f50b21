package api

import (
	"net/http"

	"github.com/rs/cors"
)

// preflightSeconds is the longest that browsers keep the answer to a preflight request.
const preflightSeconds = 7200

// allowOrigins lets pages of the given origins call h. No cookie is involved, so a
// page can do only what the token that it holds allows.
func allowOrigins(h Handler, origins []string) Handler {
	if len(origins) == 0 {
		return h
	}
	var methods []string
	headers := []string{"Authorization", "Content-Type", "Last-Event-ID", "Range", idempotencyHeader, firstAttemptHeader, sessionHeader}
	for _, rt := range routes {
		methods, headers = append(methods, rt.method), append(headers, rt.headers...)
	}
	return crossOrigin{h, cors.New(cors.Options{
		AllowedOrigins: origins, AllowedMethods: methods, AllowedHeaders: headers, MaxAge: preflightSeconds,
		ExposedHeaders: append([]string{sessionHeader, behindHeader, copiesHeader, "ETag", "Retry-After"}, fileHeaders...),
	})}
}

type crossOrigin struct {
	Handler
	policy *cors.Cors
}

func (c crossOrigin) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	c.policy.ServeHTTP(w, r, c.Handler.ServeHTTP)
}
