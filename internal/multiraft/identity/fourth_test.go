package identity

import "testing"

// A cluster runs this build at version 4 until it is upgraded. [newCell] goes by the name of this test.
func TestAtVersion4(t *testing.T) {
	for _, test := range []func(*testing.T){
		TestAPromiseCountsOnceEnoughKeepersHaveSyncedIt,
		TestWhatTheLogHeldAtTheStartMustBeKeptToo,
		TestWhoMayBeSilentAtAStart,
		TestAListShrinksStepByStepAndGrowsAtOnce,
		TestANodeEnlistsUntilItCanDoWithoutItsFirstKeeper,
		TestAKeeperThatAnswersButKeepsNothingIsNamed,
		TestALogWithoutAListWaitsOnceForAllThatShareAGroup,
		TestOnlyTheHeirOfARetiredDiskAnswersForIt,
		TestAnEchoToAnEarlierBootConfirmsNoRead,
		TestFencedGoesByTheNewestList,
		TestEveryFateOfACell,
		TestHearsayEndsOnceAConfirmedDiskServes,
		TestAPairSaysThatItWaitsUntilAThirdIsAdmitted,
		TestAnUncheckedKeeperPutsNoShorterListInForce,
	} {
		t.Run("", test)
	}
}
