package wire

// The first byte of a message between nodes says what it is. Package view
// owns the values below FirstKind.
const FirstKind = KindUp

const (
	// KindUp wraps a message for the elected host, which travels hop by hop.
	KindUp byte = 16 + iota
	// KindDown wraps one from the host, for every node that follows the feed.
	KindDown

	KindReport // package election
	KindEnlist
	KindDecline
	KindBaton

	KindRequests // package order
	KindTail
	KindPropose
	KindSynced
	KindConfirm
	KindConfirmed
	KindSealed
	KindReceipt

	KindAsk // package fresh
	KindProof
	KindClock
	KindBequest

	KindSubscribe // package feed
	KindUnsubscribe
	KindOffer
	KindBatch
	KindLateBatch
	KindResend
	KindResent
	KindCommitted

	KindWant // package merge
	KindParcel
	KindChunk
	KindParcelEnd
	KindWhichKeys
	KindKeys
	KindWhatStates
	KindStates

	KindJobs // package cache
	KindResults
	KindPackedJobs
	KindPackedResults
	KindSaved

	KindSurvey // package survey

	KindRoll // package retry
	KindPresent

	KindPackedBatch // package feed
	KindNarrow

	KindCount // package fresh
	KindTally

	KindCredit // package merge

	KindLevel // package level

	KindUsers // package users

	KindPubSub // package pubsub

	KindToNode // wraps a message for one member, with its route

	KindShareAsk // package stock
	KindShareGrant
	KindSettle
	KindSettled

	KindWoke // package member

	KindHowLate // package health
	KindLateness
	KindGrant // package credit
	KindFull

	KindEarlyAsk // package fresh

	KindLongTurn  // package member
	KindUserMarks // package users, from wire version 7
	KindOffsite   // package member, only up and down the tree

	KindDeposit // package member
	KindDeposited
	KindAskCover
	KindCovered

	KindWish // package fresh
)
