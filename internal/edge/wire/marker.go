package wire

import (
	"bytes"
	"slices"

	"depotledger.example/depot/internal/causal"
)

// markerName is the author of every marker. No client's name has a control character.
const markerName = "\x7f"

// TakesMarkers is no stream. An edge lists it last among those of a pull to say that it knows markers.
const TakesMarkers causal.Origin = 0

// Marker returns what stands at an edge for a version whose dictionary the members have lost.
// Its time differs, so that every comparison sends the record again.
func Marker(v causal.Version) causal.Version {
	author := []byte(markerName)
	if i := bytes.IndexByte(v.Author, 0); i >= 0 {
		author = append(author, v.Author[i:]...)
	}
	v.Author, v.Value, v.Time = author, []byte("{}"), v.Time-1
	return v
}

// IsMarker reports whether Marker made a version.
func IsMarker(v causal.Version) bool { return bytes.HasPrefix(v.Author, []byte(markerName)) }

// HasMarker reports whether it made any of some.
func HasMarker(versions []causal.Version) bool { return slices.ContainsFunc(versions, IsMarker) }
