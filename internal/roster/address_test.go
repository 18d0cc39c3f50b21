package roster

import (
	"errors"
	"testing"
)

func TestAnAddressIsTakenHoweverItIsSpelled(t *testing.T) {
	others := []Member{{ID: 1, Address: "york:7401"}, {ID: 2, Address: "[::1]:7401"}, {ID: 3, Address: "10.0.0.1:7401"}}
	for address, taken := range map[string]bool{
		"YORK:07401": true, "[0:0::1]:7401": true, "[::ffff:10.0.0.1]:7401": true, "york:17401": false, "leeds:7401": false,
	} {
		if err := CheckAddress(Member{ID: 4, Address: address}, others); errors.Is(err, ErrAddressTaken) != taken {
			t.Errorf("%s gives %v", address, err)
		}
	}
}
