package catchup

import "testing"

func everybody(int) bool { return true }

func TestOnlyWhenEveryDonorLacksTheHistoryIsATransferDue(t *testing.T) {
	h := NewHistory(testConfig())
	for asked := range h.Replicas {
		donor, request := h.Start(0, 5, everybody)
		if request == nil {
			t.Fatalf("it gave up after %d donors", asked)
		}
		h.Hear(0, 5, donor, &HistoryPiece{Ticket: request.Ticket, Gone: true})
	}
	if _, request := h.Start(0, 5, everybody); request != nil {
		t.Error("it asks again")
	}
}

func TestHistoryIsGivenAsLongAsTheLastPieceTook(t *testing.T) {
	h := NewHistory(testConfig())
	slow := 100 * h.Patience
	donor, late := h.Start(0, 5, everybody)
	if h.Watch(slow, 5, 9); h.Reading() {
		t.Fatal("it waits for ever")
	}
	h.Hear(slow, 5, donor, &HistoryPiece{Ticket: late.Ticket, LeftBytes: 1})
	h.Start(slow, 6, everybody)
	if h.Watch(2*slow, 6, 9); !h.Reading() {
		t.Error("it gave the next piece up too")
	}
}
