//go:build linux

package demo

import (
	"bytes"
	"context"
	"image"
	"image/color"
	"image/png"
	"math"

	"depotledger.example/depot/client"
)

// SampleFileKey is a picture under the sample document.
const SampleFileKey = SampleKey + "/wheel.png"

// stockFiles makes the first two depots the keepers of every file, and saves the sample one.
func (c crews) stockFiles(ctx context.Context) error {
	york := c.depots[0]
	if _, err := york.PutKeepers(ctx, client.Keepers{Name: "everything", Members: Names[:2]}); err != nil {
		return err
	}
	var picture bytes.Buffer
	if err := png.Encode(&picture, drawWheel()); err != nil {
		return err
	}
	_, err := york.PutFile(ctx, SampleFileKey, &picture, "image/png", "")
	return err
}

// drawWheel returns a wheel with a flat, which is marked in red.
func drawWheel() image.Image {
	const size, hub, rim, tyre, flat = 240, 22, 84, 104, 98
	steel, rust := color.RGBA{0x5b, 0x66, 0x70, 0xff}, color.RGBA{0xc0, 0x39, 0x2b, 0xff}
	picture := image.NewRGBA(image.Rect(0, 0, size, size))
	for y := range size {
		for x := range size {
			dx, dy := float64(x-size/2), float64(y-size/2)
			switch radius := math.Hypot(dx, dy); {
			case radius > tyre:
			case dy > flat:
				picture.Set(x, y, rust)
			case radius < hub || radius > rim || radius*math.Abs(math.Sin(4*math.Atan2(dy, dx))) < 16:
				picture.Set(x, y, steel)
			}
		}
	}
	return picture
}
