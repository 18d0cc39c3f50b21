package api

import (
	"net/http"

	"github.com/rs/cors"
)

// preflightSeconds is the longest that browsers keep the answer to a preflight request.
const preflightSeconds = 7200

// allowOrigins lets pages of the given origins call h. No cookie is involved, so a
// page can do only what the token that it holds allows.
func allowOrigins(h http.Handler, origins []string) http.Handler {
	if len(origins) == 0 {
		return h
	}
	var methods []string
	headers := []string{"Authorization", "Content-Type", "Last-Event-ID", idempotencyHeader, firstAttemptHeader, sessionHeader}
	for _, rt := range routes {
		methods, headers = append(methods, rt.method), append(headers, rt.headers...)
	}
	return cors.New(cors.Options{
		AllowedOrigins: origins, AllowedMethods: methods, AllowedHeaders: headers, MaxAge: preflightSeconds,
		ExposedHeaders: []string{sessionHeader, behindHeader, copiesHeader, "ETag", "Retry-After"},
	}).Handler(h)
}
