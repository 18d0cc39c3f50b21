package health

import "fmt"

// Expiries is what is wrong with the deleting of overdue documents. It says nothing of members that have expired.
type Expiries struct{ Paused, Stalled, Late Expiry }

// An Expiry is one declaration and its trouble. The zero value has none.
type Expiry struct{ Name, Why string }

func expiryStalled(f Facts) *Condition {
	e, action := f.Expiries.Paused, "check it with depot expiry list, and then set it again or delete it"
	if e.Name == "" {
		e, action = f.Expiries.Stalled, "bring every member within reach, or remove those that are gone for good; it then goes on by itself"
	}
	if e.Name == "" {
		return nil
	}
	return &Condition{"expiry_stalled", Warning, fmt.Sprintf("the expiry %s is deleting nothing: %s", e.Name, e.Why),
		"its overdue documents stay, and reads show them", action}
}

func expiryLate(f Facts) *Condition {
	e := f.Expiries.Late
	if e.Name == "" {
		return nil
	}
	return &Condition{"expiry_late", Warning, fmt.Sprintf("the expiry %s is running late: %s", e.Name, e.Why),
		"it goes by the earlier time, so its documents may be deleted that much later",
		"put any wrong clocks right; if all are right, as after every member was down, delete the expiry and set it again"}
}
