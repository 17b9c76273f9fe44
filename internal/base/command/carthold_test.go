package command

import "testing"

func TestACartThatWasNamedAfterAForeignKeyIsShownWithoutIt(t *testing.T) {
	for name, want := range map[string]string{
		"s18/kettle#hold=order": "order", "s18/kettle#cart=Zm9v": "#cart=Zm9v",
		"s17/kettle#cart=Zm9v": "s17/kettle#cart=Zm9v", "order/41": "order/41",
	} {
		if shown := ShownName(name, "s17/"); shown != want {
			t.Errorf("%s is shown as %s", name, shown)
		}
	}
}
