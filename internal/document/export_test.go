package document

import "testing"

// ShrinkLimits makes contexts take a summary, and markers stand for others, after a few steps. It lasts for the test,
// which must not be parallel.
func ShrinkLimits(t *testing.T, tallyBytes, markers int) {
	oldBytes, oldMarkers := tallyBytesMax, markersMax
	t.Cleanup(func() { tallyBytesMax, markersMax = oldBytes, oldMarkers })
	tallyBytesMax, markersMax = tallyBytes, markers
}

// ShrinkMemory makes a merge stop after so many bytes, and any saving worth a collapse. It lasts as ShrinkLimits does.
func ShrinkMemory(t *testing.T, bytes int) {
	oldMax, oldOwn, oldWaste := memoryMax, ownMemoryMax, wasteBytesMin
	t.Cleanup(func() { memoryMax, ownMemoryMax, wasteBytesMin = oldMax, oldOwn, oldWaste })
	memoryMax, ownMemoryMax, wasteBytesMin = bytes, bytes/2, 1
}

// CountParts returns how many parts a patch leaves.
func CountParts(patch []byte) int {
	fields, _, _ := parsePatch(patch)
	return len(versionOf(fields).parts)
}

// WithMemory calls do while merges stop after so many bytes. Its test must not be parallel.
func WithMemory(bytes int, do func()) {
	defer func(old int) { memoryMax = old }(memoryMax)
	memoryMax = bytes
	do()
}
