package signed

import (
	"bytes"
	"crypto/cipher"
	"testing"
)

func TestShortPayloadsAreEncryptedAsCounterModeWould(t *testing.T) {
	s := New([]byte("secret"))
	for _, tag := range []string{"0123456789abcdef", "01234567\xff\xff\xff\xff\xff\xff\xff\xfe", string(bytes.Repeat([]byte{0xff}, macBytes))} {
		for n := range 2 * shortBytes {
			got, want := append(make([]byte, 1+n), tag...), append(make([]byte, 1+n), tag...)
			cipher.NewCTR(s.block, []byte(tag)).XORKeyStream(want[1:], want[1:1+n])
			if s.crypt(new(mac), got); !bytes.Equal(got, want) {
				t.Fatalf("%d bytes under the nonce %x became %x, want %x", n, tag, got, want)
			}
		}
	}
}
