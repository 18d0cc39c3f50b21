package packed

// patternBytesMax bounds the start of a key that a pattern can stand for.
const patternBytesMax = 64

// A pattern is the start of many keys, or all of them. Each digitPlace in its text stands for one of 0-9 and a-f.
// So wagon/0000/part/00 stands for wagon/0017/part/4f, which then takes three bytes beside the pattern's number.
type pattern struct {
	text   string
	places []uint8
}

const digitPlace, hexDigits = '0', "0123456789abcdef"

// A byte's class has its value as a digit in the low half.
const decimalClass, letterClass = 0x10, 0x20

var classes = func() (classes [256]byte) {
	for value, digit := range []byte(hexDigits) {
		if classes[digit] = byte(value) | letterClass; value < 10 {
			classes[digit] = byte(value) | decimalClass
		}
	}
	return classes
}()

func newPattern(text string) pattern {
	p := pattern{text: text}
	for i := range len(text) {
		if text[i] == digitPlace {
			p.places = append(p.places, uint8(i))
		}
	}
	return p
}

// textOf returns the text of a pattern for as much of a key as one can have.
// Its places are the runs of digits that have a decimal one, so a word such as "face" stays as it is.
func textOf(room *[patternBytesMax]byte, key []byte) []byte {
	text := room[:copy(room[:], key)]
	for i := 0; i < len(text); i++ {
		if classes[text[i]]&decimalClass == 0 {
			continue
		}
		for before := i - 1; before >= 0 && classes[text[before]]&letterClass != 0; before-- {
			text[before] = digitPlace
		}
		for ; i < len(text) && classes[text[i]] != 0; i++ {
			text[i] = digitPlace
		}
	}
	return text
}

// appendDigits appends those that a key has in p's places.
func (p *pattern) appendDigits(b, key []byte) []byte {
	places := p.places
	for ; len(places) >= 2; places = places[2:] {
		b = append(b, classes[key[places[0]]]&0xf|classes[key[places[1]]]<<4)
	}
	if len(places) > 0 {
		b = append(b, classes[key[places[0]]]&0xf)
	}
	return b
}

func (p *pattern) digitBytes() uint64 { return uint64(len(p.places)+1) / 2 }

// appendKey appends p's text with digits in its places.
func (p *pattern) appendKey(b, digits []byte) []byte {
	b = append(b, p.text...)
	key := b[len(b)-len(p.text):]
	for i, place := range p.places {
		key[place] = hexDigits[digits[i/2]>>(i%2*4)&0xf]
	}
	return b
}
