package view

import (
	"bytes"
	"testing"
)

func TestAnAdvertTravelsOnWithTheFieldsOfALaterRelease(t *testing.T) {
	data := append((&Advert{ID: "a", verdict: verdict{id: "b"}}).encode(), "a later field"...)
	a, err := decodeAdvert(data, nil)
	if err != nil {
		t.Fatal(err)
	}
	if !bytes.HasSuffix(packAdverts(kindAdverts, []*Advert{a})[0], data) {
		t.Error("the field was dropped")
	}
}
