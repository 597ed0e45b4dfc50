# `delay_receipt` erased the late bet that it should expose

Found by a model tester. A bet in the first half of the delay had no finding.

**Cause.** The checker moved the draw's commit by half of the delay, to separate timely bets from those after the receipt.

**Fix.** A bet that is certainly after the commit is late, as without the fault. The margin, now at most 50 ms, decides only a bet
that may precede it. Capping the shift alone would not have helped `app-suite`, whose half delay is those 50 ms.

**Cost.** None.

**Test.** `delayed_receipt_hides_no_bet_that_follows_the_commit`.
