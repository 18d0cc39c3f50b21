package api

import (
	"maps"
	"net/http"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/getkin/kin-openapi/openapi3"
	"github.com/getkin/kin-openapi/openapi3filter"
	"github.com/getkin/kin-openapi/routers"
)

// specification is openapi.json with its objects closed, so that a field which the
// server sends and the document lacks is an error too.
var specification = sync.OnceValue(func() *openapi3.T {
	doc, err := openapi3.NewLoader().LoadFromData(openAPIDocument)
	if err != nil {
		panic(err)
	}
	var closeObjects func(*openapi3.SchemaRef)
	closeObjects = func(ref *openapi3.SchemaRef) {
		for _, property := range ref.Value.Properties {
			ref.Value.AdditionalProperties.Has = new(false)
			closeObjects(property)
		}
	}
	for _, schema := range doc.Components.Schemas {
		closeObjects(schema)
	}
	for _, opaque := range []string{"application/x-tar", "text/event-stream"} {
		openapi3filter.RegisterBodyDecoder(opaque, openapi3filter.FileBodyDecoder)
	}
	return doc
})

func documentedPath(path string) string {
	switch {
	case strings.HasPrefix(path, keyPath):
		return keyPath + "{key}"
	case strings.HasPrefix(path, docPath):
		return docPath + "{key}"
	case strings.HasPrefix(path, filePath):
		return filePath + "{key}"
	case strings.HasPrefix(path, sealPath):
		return sealPath + "{key}"
	case strings.HasPrefix(path, heldPath):
		return heldPath + "{key}"
	case strings.HasPrefix(path, uploadPath):
		return uploadPath + "{name}"
	case strings.HasPrefix(path, memberPath):
		return memberPath + "{name}"
	case strings.HasPrefix(path, blockPath):
		return blockPath + "{person}"
	case strings.HasPrefix(path, indexPath):
		return indexPath + "{name}"
	case strings.HasPrefix(path, expiriesPath+"/"):
		return expiriesPath + "/{name}"
	}
	for _, d := range declarables {
		if strings.HasPrefix(path, d.listPath()+"/") {
			return d.listPath() + "/{name}"
		}
	}
	return path
}

// conform checks an answer against the document, if it is to a documented call.
func conform(t testing.TB, resp *http.Response, body []byte) {
	t.Helper()
	r := resp.Request
	item := specification().Paths.Value(documentedPath(r.URL.Path))
	if r.URL.Query().Has(keyParameter) {
		item = specification().Paths.Value(documentedPath(r.URL.Path + "/"))
	}
	if item == nil || item.GetOperation(r.Method) == nil {
		return
	}
	route := &routers.Route{Spec: specification(), PathItem: item, Method: r.Method, Operation: item.GetOperation(r.Method)}
	input := &openapi3filter.ResponseValidationInput{
		RequestValidationInput: &openapi3filter.RequestValidationInput{Request: r, Route: route},
		Status:                 resp.StatusCode,
		Header:                 resp.Header,
	}
	if err := openapi3filter.ValidateResponse(t.Context(), input.SetBodyBytes(body)); err != nil {
		t.Errorf("%s %.80s breaks openapi.json: %.1000s", r.Method, r.URL.Path, err)
	}
}

func TestTheServedDocumentDescribesExactlyTheServer(t *testing.T) {
	doc, err := openapi3.NewLoader().LoadFromData(running(t).as("").do("GET", "/openapi.json", "").is(200).body)
	if err == nil {
		err = doc.Validate(t.Context())
	}
	if err != nil {
		t.Fatal(err)
	}
	served, documented := map[string]bool{}, map[string]bool{}
	for _, rt := range routes {
		served[rt.method+" "+documentedPath(rt.path)] = strings.HasPrefix(rt.path, "/v1/")
	}
	for path, item := range doc.Paths.Map() {
		for method, operation := range item.Operations() {
			documented[method+" "+path] = operation.Security == nil
		}
	}
	if !maps.Equal(served, documented) {
		t.Errorf("calls, and whether they need a token:\nserved     %v\ndocumented %v", served, documented)
	}

	codes := doc.Components.Schemas["Problem"].Value.Properties["code"].Value.Enum
	reference, err := os.ReadFile("../../docs/api.md")
	if err != nil || len(codes) != len(problems) {
		t.Fatalf("%d codes are documented and %d are served (%v)", len(codes), len(problems), err)
	}
	for _, code := range problemCodes() {
		if !slices.Contains(codes, any(code)) || !strings.Contains(string(reference), "| `"+code+"` |") {
			t.Errorf("openapi.json or docs/api.md lacks the code %s", code)
		}
	}
}
